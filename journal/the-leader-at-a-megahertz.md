# The leader at a megahertz

## The problem

[On rows](the-leader-on-rows-measured.md) one machine held 400 kHz of `mixed`, and the aim is 1 MHz. The sequencer took 1.6 µs for a trigger in a cluster, but 1.0 without sockets. Its least work, on paper and in a small program, is 0.16 µs.

All figures here are from quiet virtual machines with 32 cores, with new seeds, and unverified unless it says so:

    taskset -c 12-17 bench/many-hosts.py run build/pluck --hosts 30 --control-cores 0-11 --data-cores 18-31 --rate R --clients N --seconds S --no-verify

## Where the time went

08ada396 at 600 kHz for 5 s, one run each, with `perf` sampling for 2 s of it. The allocators were preloaded on the control hosts only.

| Heap | Clients | Sequencer, µs | Shards, µs | The sequencer's page faults | Median wait, ms |
|---|---|---|---|---|---|
| glibc, the machine's first run | 4 | 2.02 | 3.57 | 30% | 1,317 |
| glibc | 4 | 1.54 | 2.41 | Not printed | 234 |
| tcmalloc | 4 | 1.58 | 3.26 | 13% | 394 |
| glibc with huge pages, and 1,000 blocks of each size in a thread's cache | 4 | 1.35 | 2.11 | 4% | 114 |
| jemalloc with huge pages | 4 | 1.32 | 1.94 | 0.4% | 122 |
| glibc | 256 | 1.58 | 2.97 | 6% | 306 |
| mimalloc | 256 | 1.57 | 2.78 | Not printed | 289 |

So huge pages gained, and a library by itself did not. jemalloc also [hangs under libfaketime](memory.md#which-allocator). glibc stays.

The sequencer's other time in the kernel was for waking threads (`epoll_ctl`, 1 to 5%) and for calls that the profile did not name (6 to 9%), most likely the sending of pages.
Loops over each row's modules took about 10%, the splitting of fetches 3%, and finding each answer's session 2 to 4%.

## What changed

| Change | Why |
|---|---|
| **Rests** (`RoundPace`). A trigger node's thread that works for over a quarter of the time begins its rounds up to 2 ms apart. It never rests past a step that is due, nor while a connection has more than a turn's bytes. | Nobody has to wake it, and batches, orders, reports and answers all grow together. One rule does that, where each of their intervals could have had its own. |
| **Huge pages while busy** (`HeapGear`). While the process takes over a core, its first arena grows by huge pages, and the others keep 16 MB at their ends. | Page faults. An idle node's heap is as before, since [the kernel refills trimmed holes](memory.md#when-to-trim). |
| **Whole fetches.** Above 250 kHz, rows that are done wait up to 40 ms for the rest of their fetch. | Groups' jobs end at different times, and each part of a batch cost every thread as much as the whole. A laggard still holds up its batch for no longer than that. |
| **One loop over a batch's windows,** runs of sessions in the batch, and prefetching of what another core wrote | The end of each row's loop was a wrong guess of the processor's. |

600 kHz from 4 clients for 5 s, one run each, with the first three switched by hand in one build. That build also has cheaper data hosts, which are why the waits fell.

| Switched on | Sequencer, µs | Shards | Porters | Scribe | p99, ms |
|---|---|---|---|---|---|
| Only the loops, which had no switch | 1.39 | 2.29 | 1.28 | 0.37 | 195 |
| And rests | 1.10 | 1.95 | 1.11 | 0.25 | 161 |
| And huge pages | 1.22 | 1.99 | 1.18 | 0.21 | 149 |
| And whole fetches | 1.22 | 1.99 | 1.18 | 0.25 | 127 |
| All, in the machine's first run and under `perf` | 1.33 | 2.84 | 1.33 | 0.29 | 810 |

Single runs differ by a tenth, and a machine's earlier runs are its slower ones, so the last two gains are not certain.
In `bench-sequencing --array --rate 1000000 --clients 256` on a loaded machine, which has neither rests nor huge pages, the sequencer went from 1,164 and 972 ns to 1,070 and 878.

## All of it, in turn

08ada396 and de89f03f, three runs of 10 s each, in turn on one new machine. The second also has cheaper data hosts and standbys, and all else that came between. Times are for each decision, refused ones included, and 08ada396 refused 33 to 45%.

| Offered | Build | Saved, kHz | Refused, thousands | p99, ms | Holds | Sequencer, µs | It is busy, % | Shards, µs |
|---|---|---|---|---|---|---|---|---|
| 1 MHz, 4 clients | Before | 565, 621, 519 | 3,830, 3,283, 4,507 | 2,517, 2,433, 3,255 | No | 1.02, 1.03, 0.99 | 90, 92, 91 | 1.72, 1.95, 2.02 |
| 1 MHz, 4 clients | After | 917, 996, 996 | 0 | 994, 167, 180 | No, yes, yes | 1.03, 0.94, 0.91 | 92, 93, 90 | 1.86, 1.69, 1.66 |
| 800 kHz, 256 clients | After | 796, 797, 796 | 0 | 367, 267, 255 | No | 1.05, 1.01, 1.01 | 82, 79, 79 | 2.04, 2.00, 1.98 |

**1 MHz holds from 4 clients in two runs of three, with no room to catch up.** In the first, the backlog grew from the sixth second on, before the sequencer.
**From 256 clients it is missed, and so is 0.5 µs.** At 800 kHz one second of each run had a p99 over 250 ms, twice the first. We did not trace those, nor search for the rate that holds.
Two earlier single runs of 1 MHz from 256 clients saved 885 and 796 kHz, under `perf`.
One further run of 1 s at 900 kHz, with the generator on all cores, was verified: 900,043 records, with no fault.

Where a trigger's time goes at 1 MHz, in the last run, in ms:

| | Intake | Plan | Queue | Relay | Fetch | Store | Commit | In all |
|---|---|---|---|---|---|---|---|---|
| Median | 5 | 1 | 8 | 5 | 2 | 5 | 19 | 53 |
| p99 | 67 | 3 | 19 | 25 | 25 | 46 | 42 | 180 |

The stages leave out the wait for the rest of a fetch. The leader takes 3.7 cores, the standbys 1.8, the builders 5.0, the storage nodes 4.1 and the readout nodes 0.9.

## What lost

Both are in [a patch](spare-batches-and-touching-ahead.patch). They were to take the 14% of malloc, and the page faults that are left. 1 MHz from 4 clients for 6 s, one run each:

| | Sequencer, µs | p99, ms | Verdict |
|---|---|---|---|
| Both | 0.95 | 231 | Held |
| Only a worker that touches the heap's next 32 MiB | 0.91 | 215 | The backlog grew |
| Only a pool of 512 full batches | 0.96 | 232 | Held |

With both, a machine's first run of 10 s still refused 19%. Its commits took up to 537 ms, probably since the storage nodes' memory was new to the machine's host.

## Wrong guesses

- **That the uses were the sequencer's largest cost.** They are with 20 groups, in `bench-sequencing --array`. With the three groups of 30 hosts they were about 5%, so shards still report a job for each piece.
- **That prefetching a porter's columns would take most of `Numbering::add`.** Its share rose from 5 to 9%, so its time stayed about the same.
- **That the batches were most of malloc's work.** With the pool it still took 11%.

## What stands in the way

The sequencer with 256 clients at 1 MHz, where it is full:

| Work | Share |
|---|---|
| malloc, free and their locks | 16% |
| Numbering and copying rows | 12% |
| The kernel, mostly in calls that were not named | 10% |
| Keys | 8% |
| Loops over windows | 8% |
| Uses and their packs | 7% |
| Choosing whose turn it is in the inbox | 5% |

The last arises only behind a backlog, where each turn looks at every session, so with many clients a backlog feeds itself. The busiest shard takes 0.6 to 0.7 of a core.

Not tried: batches of 128 rows, sending pages from the scribe's thread, and numbering the porter's rows in place. We expect under a tenth from each, so 0.5 µs needs all three and more.
We did not measure the sequencer's cost at 2 kHz again. Rests, huge pages and whole fetches do nothing there.
