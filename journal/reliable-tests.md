# Tests that pass every time

One timing-dependent cluster test had failed in CI, and the stages after `test` had never run there. The method was to
run the suites again and again, to read every cluster test for races of its own, and to find the cause of each failure in
its kept logs. The 32-core machine was shared throughout, at load averages of 50 to 370, so no time here is a clean one.

## Counts

| What | Runs | Failures |
|---|---|---|
| All cluster tests, 10 or 12 workers | 7 | 6 of 2,476: four from races, two from tests that a change of format had outdated |
| The same on two cores that others also used | 1 | 4: one race, three from starvation |
| All of them again, with priority on the two cores | 1 | 0 |
| Eleven tests that looked fragile, 6 or 12 times each | 96 tests | 2, from starvation |
| ctest | 7, one on two cores | 0 |
| Thread sanitizer | 3 | 0 |
| Address sanitizer | 2 | 1, from starvation; no report |
| Ten of the property tests, 30,000 random cases each | 1 | 0 |
| The torn-copy mutation, which only a real race of threads catches | 120, half on one core | It never survived |

Starvation was the verdict only where the logs showed it: `busy` before any fault was injected, in a cluster that had needed
4 to 7 s for its first second of load; or an `up` of 7.5 s and a `run start` of 1.1 s before a decision with 1.1 s to spare.
The exception is the three failures on two cores, judged by their passing once they had the cores. No limit was changed.

## Causes

| Symptom | Cause | Remedy |
|---|---|---|
| `retire` said that a killed etcd node answers | The node looked for its member's end every 50 ms, and reported meanwhile | It looks before each answer |
| The monitor showed run 0 (4 of 5 runs) | The harness took a poll between `up` and `run start` for a fresh one | It waits for a poll that has the run |
| A mutation of T6 survived | Its scenario saw the rule only through one kind of refusal, and had stopped seeing it; why was not traced | A scenario that requires silence, even on an invalid decision |
| Three builds failed | A new pure virtual function, a narrowing that only `-Werror` stops, and vector code that GCC rejects only under UBSan | Fixed; only a full CI run shows these |
| `.ci/run` needed `make` before it had installed it | A minimal Debian has none | It installs its packages first |

Found by reading, and never seen to fail:

- Unit tests probed for free ports and bound them later, so two programs could choose the same. They now hold a lock.
- A pause returned before the threads had stopped, though tests then copy or wipe the node's folder.
- Measuring a node's folder failed if the node removed a file meanwhile.
- The farm's module was busy for 100 ms at most, while a worker comes to it every 80 ms.
- RapidCheck drew a new seed in each run. Under ctest it has one seed and 200 cases instead of 100.

## What is still left to chance

The first and the last of these have since been [dealt with](bugs/111-tests-left-to-chance.md).

- The tracks test depends on the time of day. By calculation its count leaves its bounds once in about 10,000 runs.
- libFuzzer has a fixed seed, but that its runs repeat exactly has not been shown.
- A stall of a second or more makes `busy` or `too_late` the right answer, and tests that allow neither then fail.

## CI's time

Builds dominate. For ten sampled files GCC took 61 CPU-seconds at `-O2`, 142 with ASan and UBSan, and 78 with TSan.
Clang took 118 and 69, too little gain for checking another compiler's code than the one that ships. Parsing was 45, but a
precompiled header would have to suit ccache, clang-tidy and the mutations, and was not tried.

So the remedy was to remove idle time. The stages that only compute run in two lanes. The slowest test programs are
sharded: `unit.storage` alone had taken 176 s under TSan, mostly in one loop over seeds. The cluster tests have 12 workers
instead of 8, and start after a sync, so that the builds' write-back cannot hold up their first writes.

## The second round: tests that hoped for their premise

One test of 660 failed in CI, after about 300 had been added. It destroyed the pages between two decisions, in the hope that
the first one's record was among them. But a decision and its record can share a page, and then it destroyed nothing. With pages
spaced by 40 ms instead of 7 the old test failed 3 times of 3, and the new one passes.

The two tests of the package were not run. Changing the product's timing found more than repeating the suite did. The machine was shared, at load averages of 40 to 220.

| What | Failures |
|---|---|
| All cluster tests, 8 workers | 1 of 653: a slow disk, see below |
| The same with pages spaced by 40 ms | 2 of 658: a shared folder, and the deletion of rings |
| The same with no spacing | 0 of 658 |
| All, on a later commit | 2 of 701: libfaketime, and `explain` |
| All, on a still later one | The two tests at the full UDP rate. Then another program used up the machine's memory, and 36 more failed, which say nothing. |
| All, with every remedy below and the Rice codec, at a load of 120 to 160 | 0 of 703 |
| Four tests of holes, with the log shifted by 0 to 7 pages | 1 of 32: a page with a catalog |
| ctest, once | 2 of 101, both from changes that the next commits completed |

### Faults of the product

Two storage nodes that start on one folder failed to settle whose it is in 17 starts of 90, with pages spaced by 40 ms.

| Cause | Remedy |
|---|---|
| A stamp that was listed between its creation and its write counted as damaged for good, so the alarm named the wrong cause | An empty stamp is passed over |
| Each node saw the other's first pages before there was a stamp. Both refused the folder, and no leader started. | Until a leader has confirmed it, a folder without a stamp is judged as at a start |

Afterwards none of 90 failed with that spacing, and none of 90 with 7 ms.

### A fault of the harness

A leader with a shifted clock now and then lost the lead, which looked like starvation. But `/proc` showed it asleep in `epoll_wait`, for
about a second, two or three times in 40 s, and never without libfaketime. Asio says "at once" by an absolute time of 1 ns on the monotonic
clock, which libfaketime 0.9.10 appears to shift. With `timerfd_settime` passed straight to the kernel (`true_timers.cpp`), three
leaders had no such sleep in 40 s each.

### Tests that were replaced

No time limit was changed, and no retry was added.

| Test | It hoped that | Now it |
|---|---|---|
| `test_holes`: a record in a lost page | The record is in a later page than the decision | Freezes the builders until `accepted`, and asserts that there is a page in between |
| `test_holes`: pages that only a lost one named | 60 triggers take the log past page 64 | Takes 70, each with a page of its own, and asks as much of them |
| `test_holes`: a lost pack | The third pack by name belongs to a record, though a job may be done twice | Destroys the packs that came with trigger 3, and requires that very record to be named |
| `test_holes`: a page out of reach | The page holds no catalog, which earlier retries need too | Picks one that holds none. Its buffer is 3 s, which saves 7 s. |
| `test_holes`: all | Third copies are written before every copy is damaged, and neighbouring triggers share no frame | Waits for the copies, and spaces the decisions |
| `test_salvage`: a lost tail, and damage to the last pages | Third copies take under 0.3 s | Waits for them |
| `test_lost_data`: all copies bad | The codec stores a piece's first values as they are | Flips a bit in the middle of the large packs |
| `test_release`: space comes back | 160 records take over 60 MB | Plays on until they do |
| `use_up_quota` | A record takes 200 kB | Measures each node's files against its quota |
| `test_link_faults`: `delete_rings` | No node makes a file while the folder is removed | Deletes what was there when it began |
| `test_link_faults`: the full rate | The sender and the receiver get their cores. Both cases failed in one run at a load above 100. | Raises their priority. Then 6 of 6 passed at a load near 200. |
| `test_explain`: a late trigger | The ring stands still between two links, so that they have one loss | Requires just that loss on each of the two links |
| `test_identity`: a foreign folder | A restarted node is up within five commands | Waits until it is |
| `test_livetime_faults`: a leader dies while busy | The leader ran during a sleep of 0.25 s | Has it refuse a decision after that |

Later failures, each of a test whose expectation was wrong:

| Test | What happened | Now |
|---|---|---|
| Those that play UDP links with wrong clocks | All tests share one scheduling group, so on busy cores a sender fell up to 11 s behind. 14 of 28 failed under load. | Senders get real-time priority where the system allows it. 0 of 56 failed. |
| `test_relay_backpressure` | Standbys grew by 6 to 20 MB from the log's pages, with or without a relay | Pauses the run, and allows 8 MB instead of 15 |
| `test_true_reasons`: a copy out of reach | A slow write had left a third copy, so one silent node did not matter | Picks a pack with two |
| `test_release_keeps_what_returns_after_its_last_look`: a reinstated node | `verify` rightly found one copy just after a retirement | Waits for repair |

### What is still left to chance

- A wait of 2.5 s failed a limit of 2.3 s while seven pages in a row took 0.2 to 0.45 s each to be stored. The probe adds only its longest
  single sync, and a wait has several. What slowed the disk was not found.
- Under the thread sanitizer, at a load near 45, `test_release` once got `busy` for its 160 large records. Six more runs at that load passed, and the cause was not traced.
- A cut-off leader once cost a retry 4.35 s in `test_partitions`, at a load near 130, while `get` and `list` took thirty times as long as usual. Sixteen more runs passed, and the cause was not found.
- `AFloodingClientsRetriesAndReservedTypeAreNeverBusy` fails its premise with seed 1 when built with Clang, where the flood is queued and not refused. GCC's build passes.
- `test_congestion` sizes its ports for a ratio of 2.5. The simulated noise has 5 bits, so no codec can pass 3.2.
- `test_idle` has 48 hosts in one kernel, and may need more neighbour entries than Linux's default of 1,024. It has run only with a raised limit.

## The flooding client's scenario

It stopped its flood while it awaited one `accepted`. When that took 150 ms, the leader rightly raised the credit, and the next flood was queued
and not refused. It now floods on meanwhile, and passes with 16 seeds; it was later seen to pass under Clang too. While it failed, it also passed for the
catcher of six mutations. Random seeds catch three of those, and the other three now have unit tests.

## After the links got their count

- A story of a link lost one piece of 8 samples, which the node counted as late. The path swaps pieces by up to 1 ms, so the test's sender must have been held up for `reorder_s` between two of them. The harness now notes when each piece really left, and excuses only those that were late by that.
- `busy` now comes after twice the wait, so the test of two stalls outlasted the buffer and met a true `too_late`.
- Two mutations had been caught only by chance seeds, and survived when the timing shifted. Each now has a unit test.
- The cluster tests mostly sleep, and 12 at a time took over 14 minutes. Now 16 run at a time.
- Seed 1575 listed single samples as gaps, with right clocks. A cold start had made records without reaching one node, and after a second one that node found recorded times later than its rings' beginning. I first called that a limit. A model that wrote none of the code showed that the log could tell, so it is [open bug 369](bugs/369-marks-after-two-cold-starts.md).
