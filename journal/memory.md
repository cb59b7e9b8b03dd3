# Flat memory

In the soak, nodes kept the memory of their worst stall, and storage nodes grew by 0.7 MB a minute. All figures are private
memory in MB, from single runs on a 32-core virtual machine that was shared with builds and tests, at load averages of 15 to 100.

## After a stall

The trial is the soak's load of 20 kHz, with one of two readout nodes cut off from all builders for 18 s. A preloaded library
logged `mallinfo2` each second, and jemalloc's profiler named what was still allocated. There were two causes.

**Freed memory stayed in the heap,** since nodes had turned trimming off. A readout node had 46 MB and used 5.

**Pools and containers kept their peak.** Half a minute after the stall a leader still used 150 MB, against 37 before.

| Kept its peak | Now |
|---|---|
| The planner's pool of plans | Blocks of 16, freed with their last plan |
| The pool of `Demand`'s rows | No pool |
| 4,096 spare blocks of triggers | At most twice as many as are in use |
| The vectors that pass to and from the planner | Freed when far too large |
| The hash map of handed-back triggers, 20 MB | A B-tree |
| The coverage of a detector that has gone quiet | Freed with its last job |
| A hold area's list of free slots, 4 MB on a node | Dropped when all are free |

`bench-sequencing` took 406 to 593 ns for each trigger afterwards, and 612 to 643 before, in four pairs.

## Which allocator

With the pools fixed, each library was preloaded into the same build. Cells are the size before the stall, and then the range from
20 to 80 s after it.

| | Leader | Standby | Readout | Builder | Storage |
|---|---|---|---|---|---|
| 0.1.0 | 43; 289 | 14; 90 | 1; 46 | 2; 13 | 13; 16 |
| **glibc, trimmed** | 40; 65 to 90 | 11; 9 to 30 | 1; 8 | 2; 2 | 6; 8 to 9 |
| jemalloc 5.3, with its background thread | 48; 63 to 70 | 15; 13 to 20 | 2; 7 | 2; 2 to 3 | 22; 24 to 29 |
| mimalloc 2.0 | 52; 77 to 81 | 15; 11 to 19 | 2; 18 | 3; 4 to 5 | 13; 13 to 21 |
| tcmalloc, released every 30 s | 49; 125 to 146 | 21; 34 to 60 | 6; 38 | 6; 21 | 16; 20 to 27 |

jemalloc is the steadiest for the leader, has no pause, and took 7.4 s of the trigger nodes' processor time against 7.9 at 200 kHz,
which is within the noise. **But a program with it hangs at its start under libfaketime,** since each calls the other while it
sets itself up, and wrong clocks are tested that way. It would also be in every command, and add a megabyte to each of 1,500 readout
nodes. So glibc stays. The others needed no change to the code, so there is no commit of them.

## When to trim

`malloc_trim` held the heap for 43 ms to give back about 150 MB, and for 4 to 7 ms when there was little to give. `mallinfo2` walks the
free lists, which took up to 12 ms in a leader. Hence the rule in `core/heap.h`: count every 5 s, or every 30 s when using over
half a core, and trim only what has been free for three counts. In a first version that always counted every 5 s, some seconds at
400 kHz had a p99 of 44 ms among others of 27.

- **A trim does not last.** Best fit wanders through the holes that the backlog left, and a leader touched 20 to 60 MB of them again
  within 30 s. A pause of 30 s after every trim was tried, and then one in proportion to what was given back. Now only a busy node
  pauses.
- **A trim leaves the end of every arena but the first.** A storage node's six readers each kept their peak: 56 MB after a
  `verify`, with 7 in use. All roles but the trigger now have one arena.
- **The trigger's arenas shrink by themselves** once 1 MB is free at their end. With 4 MB, a former leader kept 21 MB in its idle
  workers. But 1 MB made a standby take 23,000 page faults a second at 400 kHz, so the first arena now works below a block that is
  never freed. That left 730 a second, at 300 kHz.
- **Huge pages went.** The kernel may fill a trimmed hole again to make one. Without them `bench-sequencing` took 501 to 582 ns, and
  with them 559 to 606. A first touch ran at 2.1 GB/s with small pages, and at 0.4 to 25 with huge ones.
- **A pool for the coverage's small vectors and for jobs was a wrong guess.** They lie scattered over the holes, and pooling them cut
  the free chunks from 13,000 to 2,500. But the pool kept 8 MB more, and after the soak's last stall the leader had 97 MB with it
  and 79 without.

Processor seconds at 400 kHz for 22 s, in two pairs: the trigger nodes took 40.0 and 44.7 in 0.1.0, and 43.9 twice with trimming. The
links, which did not change, took 20.0 and 22.2, and 22.0 and 21.3. On `bulk`, builders took 19.7 and 20.0, and then 18.7 and 18.9.

## What the soak says

**A leader that has been through a stall stays at about twice its first size, and fails the soak's rule in some runs.** It has 40 MB in
use. The rest is holes that it touches again between trims, and pages that they share with small blocks.

| Soak | Leader: before any fault, and 30 to 60 s after the last stall | The rule's limit | Standbys | Readout | Storage |
|---|---|---|---|---|---|
| 18 min, f7a0905 | 46, **92** | 90 | 10, up to 24 | 2, 3 | 7, up to 21 |
| 8 min, 634adb3 | 44, **94** | 85 | 10, up to 23 | 2, 5 | 6, up to 12 |
| 200 s, 575c11a, three seeds | 44, 85; 45, **96**; 46, 87 | 86; 88; 89 | 10, up to 18 | | |

In the first, `trigger-0` also failed for growing, as leader and as standby: its lower quartiles as a standby went 9, 13, 23, 33, 30
and 28. Not tried: to allocate the large holes after a trim and leave them untouched, so that malloc cannot wander there.

## The leader's last 30 MB

A leader still ended at nearly twice its first size, which failed the soak's rule in three runs of five. After each trim it had
53 MB, of which 33 were in use, and five seconds later 80 to 90. The trial is `soak --seconds 160`, which has one long stall.
Cells are the medians before and after it, one for each run.

| Tried | Leader |
|---|---|
| Nothing | 48 to 77 |
| A trim at every count | 50 to 76 |
| The same, with blocks of 128 kB and more mapped by themselves | 41 to 74 |
| The same, without fast bins | 48 to 76 |
| The same, with one arena | 43 to 92 |
| Watching the resident size each second (005bbaa) | 50 to 52, to between 68 and 81, in seven runs |
| **Searching the log without decoding whole pages** | 43 to 66, 43 to 65, 43 to 66 |

The first five guessed that malloc was to blame. Asking who touched the memory took one run: `perf record -e page-faults` put
79 of 129 MB in `Page::body`. Each late retry made the leader decode the pages around its time, and a backlog's pages are the
largest. It now looks at one entry at a time.

At a stall's end the leader also let all waiting triggers go in one step, which took up to 165 and 252 ms in two runs. With 2,048
for each step the longest took 66 and 126 ms, on a machine with a load of 50. A takeover had sometimes been seen at that moment.
None was seen in these runs with either build, so this may not be its cause.

## Slow growth

**Storage nodes** were filling their cache of footers. The soak reads records of any age, so every closed segment entered the cache,
and its 16 MB take 20 minutes of blobs. Beyond eight full segments, a footer now goes after 2 s without use. Each writing thread
also kept a staging buffer of 1 MB from its first long append on, which made steps. With the first change alone, a node's lower
quartiles over 18 minutes were 6.6, 12.7, 13.6, 14.7, 14.7 and 14.7. With both, over 8 minutes, they were 4.4, 7.4, 9.2, 9.9, 11.2 and 11.4.

What remains is [the index](long-runs.md#the-storage-index), at 2 bytes for each blob. With 430 blobs a second that is 0.05 MB a minute,
computed.

**etcd** crept from 32 to 56 MB in 15 minutes. Its heap profile showed 21 MB in use before and after 18 rejoins of its peers, so the
rest was Go's room for garbage. With `GOGC=25`, three members took 47 MB instead of 87 to 96, for 9% more of their processor time and
the same waits. In the soak a member now rises from 18 to 34 MB in about 9 minutes, and stays there.

Links, the monitor and etcd's supervisor stayed within 0.2 MB over 15 minutes.

## A storage node's last 8 MB

A storage node still failed the rule for steady growth in a soak of 30 minutes. A throwaway patch logged `mallinfo2` and the
inventory's counts each second, and a script walked the heap through `/proc/PID/mem`. There was no leak. The resident size was
about 1.25 times what was in use, plus 4 MB that spills and the scrub touch between trims, and three things raised what was in use.

| Cause | Size | Now |
|---|---|---|
| Reads of any age kept eight whole footers, and loaded others again and again, at 590 kB each | 2.4 MB, and more while loading | Footers are sorted. A name for every 128 entries stays in memory, and a read takes one slice of 9 kB. |
| Writing threads freed what the machine's thread had allocated, so malloc's cache for each filled with every size | 1.5 MB after 12 minutes | The request goes back with its result. |
| A node that caught up kept up to four segments of every run open for a minute | 13 MB with seven long runs | The fullest is finished while they hold over 24,576 entries. |

| Soak, seed 747316 | `storage-0`: lower quartile of each sixth | All three, at the end |
|---|---|---|
| 30 min, e2a85a8 | 6.4, 10.6, 11.9, 13.7, 13.3, 14.5 | 16 to 21 |
| 10 min, de7d81d | 5.3, 8.1, 9.6, 10.9, 11.2, 11.7 | 10 to 12 |
| 30 min, 29c583b, with the first two changes | 5.2, 6.9, 7.8, 7.9, 8.0, 8.3 | 8 to 13 |

The third change was tried on a store of ten runs of 25 s. Half a minute after a wipe the node had 7.9 MB with it and 16.4
without, and 96 files against 52. What still grows is the index, which took about 3 bytes for each blob with writers that restart often.

**A slice costs a read.** On that store, 1,000 random records took 0.45 and 0.50 s, against 0.36 and 0.38 with whole footers,
which all fitted the old cache. Verifying three runs took 4.4 and 4.5 s, against 3.5 and 4.6. With unsorted footers, the new
code took 0.54 and 5.2 s, and the old 0.54 and 5.5. Each reads the other's files.

The trimmer was a wrong guess. What it notes as stuck could have hidden later peaks, but that stayed under 2 MB.

**That last soak is not flat either, because of `trigger-0`:** 10.7, 17.5, 18.9, 20.0, 24.3 and 27.4 as a standby, and 34.6, 40.1,
40.7, 42.8, 43.2 and 55.5 as leader. A standby had 7 to 9 MB in use throughout, but what a trim left beyond that rose from 0.5 to
15 MB over about 75 epochs. At the end the first arena held 9.8 MB, seven others 1 MB each, and one 3.3. The next section takes that up.
In 5 minutes on 68fce9d, with seed 695570, storage nodes went from 5.7 MB to 6.5, and `trigger-0` failed for having grown as
leader: 20.3, 39.0, 41.6, 44.9, 129.8 and 69.8.

The median p99 in spills went 18, 17, 19, 24, 40 and 22 ms by sixths, at load averages of 35, 20, 20, 40, 86 and 24. The best
second of each stayed at 14 to 17 ms. A profile in the 28th minute showed no work that grows with the log, but a small drift
would be lost in that noise.

## A standby's floor

Two things kept it up. The trimmer noted what a trim had left and never tried for it again, though the blocks that pinned those pages
were soon freed. And each worker's arena kept up to 1 MB at its end, which no trim takes. Three soaks of 21 minutes with seed 747316 ran at once,
at loads of up to 130. All had [the leader's fix](leader-memory.md).

| `trigger-0`: lower quartile of each sixth | As a standby | As leader |
|---|---|---|
| No change | 20.0, 21.0, 22.2, 20.8, 24.4, 23.3 | 39.8, 52.5, 48.7, 58.0, 52.8, 61.4: **fails** |
| A trim is tried again after 30 s | 9.5, 19.8, 18.5, 18.3, 20.6, 20.0 | 41.0, 47.2, 46.1, 46.7, 42.4, 52.1 |
| **That, and 128 kB at an arena's end** | 9.7, 13.4, 13.2, 13.3, 14.9, 15.8 | 32.7, 33.9, 39.7, 37.0, 37.6, 47.5 |

The shorter end costs page faults. At 500 kHz for 8 s the leader took 71,000 and 79,000 against 65,000 twice, and 10.6 and 10.8 s of
processor time against 9.9 and 10.4. Changing the limit with the load was not built for so little.

## etcd still fails the rule in some runs

In those three soaks `etcd-0` failed the rule for steady growth twice, with 18.9, 33.2, 29.2, 34.3, 35.6, 35.9 and with 19.1, 34.5, 35.6, 37.1, 37.1,
37.0. **This is not fixed.** A member has about 21 MB in use from its start, mostly buffers for its peers. They become resident only as
broken connections make it allocate them afresh, so the rise follows the faults.

To hurry that, the other two members were killed in turn every 4 s, for 200 s:

| Go's settings | After 5 kills, and after about 45 | Processor seconds |
|---|---|---|
| `GOGC=25`, as built | 29, 40 | 74 |
| `GOGC=10` | 29, 37 | 87 |
| `GOGC=5` | 28, 34 | 100 |
| `GOMEMLIMIT=28MiB` | 26, 31 | 166 |

None ends the rise, so none was taken. It looked like a leak for each change of members, and reached 82 MB after 250 kills. But of the 40 MB that a heap
profile gained, 37 were entries of the raft log. The likely reason is that etcd skips compacting it for a while after it has sent a snapshot, as it does at each
rejoin. That reason is from memory of its source, and the return to normal after such a storm was not measured. Not tried: a smaller
`--snapshot-count`, which would give it more chances to compact.

## Overload

At five times 300 kHz the leader had 140 to 167 MB allocated: 45 to 80 of waiting decisions, 47 to 56 of coverage, and 9 to 20 of
keys. Each standby has the keys and the unsaved triggers too. The inbox has a fixed bound. The others hold a buffer's length of what
was accepted, which sharing and retries need, so they grow for 12 s after the accepted rate does. That was left. Forgetting sooner
would be safe, but late triggers would fetch their samples again.

A standby forgets keys only as it reads pages, so between runs it keeps the last 12 s of them.
