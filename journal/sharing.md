# Samples are shared across jobs

## The problem

Neighbouring triggers ask for the same samples, most of all when the rate peaks. Sharing across jobs fetches each
sample once, but a record may then span many packs, which could make reading slow.

## Options

| Build | Commit | Shares |
|---|---|---|
| baseline | 71f24f4 | nothing |
| inside | a561797, reverted by be0e38f | inside a job of up to 8 MB; a trigger that fits one job has one self-contained pack |
| across | main | with any job of the last buffer length, stored or under way |

`bench/mixes.py BASELINE INSIDE MAIN --seconds 3`: `wide` at 20 kHz, and `bulk` on `deep` at 2 kHz, with one seed for
all three builds. One run each, on a 32-core virtual machine that was busy with other work, with the records on
tmpfs. **The bytes are exact; the times only show large differences.** `get` prints 2,000 records. All runs verified.

| Mix | Build | Fetched / union | Stored MB | Small p99, ms | `verify`, s | `get`, s |
|---|---|---|---|---|---|---|
| `overlap` | baseline (refused 24,224 of about 60,000) | 34.8 | 5,464 | 1,921 | 4.09 | 0.35 |
| | inside | 3.65 | 869 | 30 | 1.36 | 0.15 |
| | across | **1.000** | 248 | 13 | 0.47 | 0.13 |
| `hot` | baseline | 5.76 | 1,472 | 53 | 1.74 | 0.09 |
| | inside | 1.29 | 339 | 21 | 0.55 | 0.07 |
| | across | **1.000** | 265 | 28 | 0.58 | 0.06 |
| `mixed` | baseline | 1.034 | 221 | 32 | 0.64 | 0.05 |
| | inside | 1.002 | 210 | 28 | 0.58 | 0.05 |
| | across | 1.001 | 206 | 160 | 2.00 | 0.06 |
| `incast` | baseline | 1.033 | 274 | 40 | 0.80 | 0.09 |
| | inside | 1.008 | 264 | 35 | 1.24 | 0.09 |
| | across | 1.003 | 262 | 34 | 0.77 | 0.07 |
| `bulk` | baseline | 1.023 | 2,753 | 237 | 3.38 | 0.71 |
| | inside | 1.001 | 2,694 | 54 | 2.92 | 0.55 |
| | across | 1.000 | 2,688 | 166 | 2.46 | 0.99 |

Two other clusters were starting at about the time of the slow `mixed` row. An earlier pair of runs gave 1.29 and 1.000
on `hot`, with p99 of 24 and 20 ms, and 3.89 and 1.000 on `overlap`, with 17 and 16 ms. `overload` was not compared.

## The choice: across jobs

Sharing inside a job misses the limit of 1.05 times the union on both `hot` and `overlap`. The feared cost in reading
did not show for consecutive records, which share their packs in the reader's cache. Records read at random were not
measured.

## A hot region for a minute

`hot` at 20 kHz for 60 s on `wide`: nothing missing or refused, and 1.000 times the union fetched. The bystanders' p99
was 38.5 ms, against 32.4 ms for `--mix bystanders` with the same seed: **1.19 times**, where the limit is 1.5. The two
ran at the same time on the busy machine, so that both met the same noise, with the records on tmpfs.

## Other traffic

`pluck bench --seconds 4`, once each on the same machine. No record was incomplete or wrong.

| Traffic | Options | Fetched / union | Small p50 and p99, ms | Refused |
|---|---|---|---|---|
| Spills of 600 kHz for 50 ms | `--spill-duty 0.05 --rate 30000` | 1.012 | 45, 146 | 0 |
| Windows of 1 ns | `--window-us 0.001 --rate 50000` | 1.000 | 8, 13 | 0 |
| Tiny windows on a moving hot spot | `--skew 4 --window-us 3 --rate 150000` | 1.000 | 19, 38 | 0 |
| 5 ms on a moving hot spot | `--skew 3 --window-us 5000` | 1.035 | 23, 79 | 0 |
| 200 ms | `--window-us 200000 --rate 200 --full-share 0.01` | 1.052 | 83, 306 | 0 |
| Chains of 1 s | `--mix overlap --window-us 1000000 --rate 2000` | 1.40 | 27, 688 | 1,684 busy, 11 too large |
| `deep`, 300 ns | `--window-us 0.3 --rate 50000` | 1.000 | 11, 23 | 0 |
| `deep`, hot spills | `--mix hot --rate 300 --spill-duty 0.1` | 1.000 | 96, 581 | 0 |
| `deep`, chains | `--mix overlap --rate 100` | 1.096 | 18, 369 | 0 |

The ratio passed 1.05 only where overlapping triggers lie on both sides of the 16 MiB that make a trigger large: a small
trigger fetched again whatever the large lane had not finished.

All figures below are from `wide` on a shared 32-core machine at load averages of 120 to 260, with the records on tmpfs.
They are single runs, and their waits show only large differences.

## Sharing with the large lane

Bytes fetched over the union, with one seed, not verified:

| A small trigger | Chains of 1 s at 2 kHz | 200 ms at 200 Hz |
|---|---|---|
| always fetches again | 1.43 | 1.16, 1.07 |
| waits if the large lane's backlog is at most 8 times its own bytes | 1.24 | 1.13 |
| **with 256 KiB on each module, takes queued large jobs into its own lane** | **1.055** | **1.001, 1.000** |

The second rule fails just when it is needed, since a backlog is what causes the overlap. The third costs a small trigger
at most about eight times its own bytes, and nothing is fetched twice but jobs that a builder has had for 250 ms. Tiny
triggers still fetch again: 5 ms windows on a moving hot spot gave 1.03 under the first two rules. The 200 ms load was more than the machine
could take. Side by side, the first rule refused 125 of 857 with a small p99 of 2.4 s, and the third 24 with 1.2 s.

## Why chains of 1 s drew `busy`

`pluck livetime` named the cause: single modules, for 0.2 to 0.3 s at a time. One window in a thousand is within 5% of the
5 s hold area. Such a module counted as full, and refused even the windows inside that one until it was saved. Now only a
window that does not fit is refused.

That does not end the refusals. A chain moves on while its longest window is being saved, and then the unsaved windows do
exceed the hold area. How often depends on the time to save, so the counts here (49 and 70 before, 68 and 364 after, of
7,932) follow the machine's load and show no gain. A simulator scenario shows the rule itself. Releasing samples that are
stored but not yet in a record was rejected: a new leader would have to fetch them again.

## A lane for hot regions

On real machines bystanders waited as long as hot triggers, because they shared their jobs. The same shows with 10 striped
readout nodes and 4 builders behind slowed ports. Bystanders' p99 in ms, in loads of 4 or 5 s, not verified:

| Ports | Build | Alone | Beside `hot` | Hot triggers' p99 |
|---|---|---|---|---|
| 110 Mbit/s | one lane | 49, 57, 73 | 382, 413, 726, 604 | 388, 413, 726, 528 |
| | **heavy lane** | 39, 63, 87 | **139, 147, 194, 161** | 294, 667, 780, 889 |
| 140 Mbit/s, three clusters at once | one lane | 118, 88, 77 | 533, 587, 382 | 518, 583, 384 |
| | **heavy lane** | 95, 74, 95 | **271, 283, 204** | 789, 981, 575 |
| | heavy lane, with only the large lane's part of the credit | 114, 151, 82 | 177, 214, 161 | 1,669, 2,198, 1,476 |

Bystanders gain a factor of two to four, and hot triggers lose some. **The ratio of 1.5 is not reached here:** it is 2 to 4.
The likely rest is the port's queue, which a job crosses three times and which holds 10 ms at this rate. The last row
supports that, but its hot triggers fell behind, so it was not kept.

Which modules are heavy was decided on paper. A fixed part of a module's own stream would split `mixed`, whose first
modules are wanted all the time at 200 kHz: most of its records would name two packs, and nobody would gain. So the heavy
modules must also have half of all bytes and eight times the others' each. Zipf's law meets both at no rate, which a unit
test checks. The bytes are counted when a job is sealed, not for each trigger.

## Riders

A 50 µs window on all of `wide` has 60 kB, but its own job asked every readout node. Now it joins a small job if it fits
a third of the last one. With 150 readout nodes for 4 s, `mixed` made 55,700 requests instead of 61,200, and `incast`
85,900 instead of 96,900. On a quiet machine small triggers' p99 did not change ([incast](incast.md)). Large jobs of
18 ms were tried with it, added 5 ms to full-detector triggers' median, and were dropped.

## Other traffic again

With all of the above. Every record was verified, and none was incomplete or refused.

| Traffic | Options | Fetched / union | Small p50 and p99, ms |
|---|---|---|---|
| Spills of 300 kHz | `--spill-duty 0.05 --rate 15000` | 1.001 | 169, 453 |
| Hot spills | `--mix hot --spill-duty 0.1 --rate 5000` | 1.000 | 57, 87 |
| Windows of 1 ns | `--window-us 0.001 --rate 30000` | 1.000 | 27, 83 |
| Moving hot spot, 3 µs | `--skew 4 --window-us 3 --rate 50000` | 1.000 | 54, 174 |
| Moving hot spot, 500 µs | `--skew 3 --window-us 500 --rate 5000` | 1.001 | 34, 79 |
| Chains of 3 ms | `--mix overlap --rate 5000` | 1.000 | 19, 52 |
| 200 ms | `--window-us 200000 --rate 60 --full-share 0.01` | 1.000 | 147, 499 |
| Chains of 1 s | `--mix overlap --window-us 1000000 --rate 30` | 1.000 | 30, 189 |
| `demo`, bursts after 12 s of silence | `--rate 10 --spill-duty 0.01 --spill-period 12` | 1.000 | 15, 30 |

## A trigger that is handed back

A record of 5 GB was once stored with twice its bytes on a starved machine. We first blamed jobs that were redone after a
timeout, but 16 such jobs cost only 3%. The cause was that a trigger with one module handed back dropped all of its jobs, and
relied on the coverage to find them again. The coverage forgets after a ring's length, so a trigger that had taken longer was
fetched again whole, and again at each further hand-back.

With a record of 1 GB, a ring of 4.5 s and one readout node paused for 0.8 s, a hand-back at an age of 3.2 s fetched 1.000 GB,
and one at 4.5 s fetched 1.969 GB, though 15 of 478 jobs were spoiled. Remembering longer would not cure it, since other
traffic writes over the coverage's slots. The planner now keeps such a trigger's jobs by its number, and plans only the
ranges of the spoiled ones. In the unit test the second plan fell from 40 MB to 4.2.

On real processes, in turn, the old build fetched 1.91 and 1.98 GB and took 12 s, and the new one 1.00 and 0.98 GB in 6 and 7 s. In a
third pair neither was handed back late. Those four records lacked samples, as the pause fell just when they left the ring.
