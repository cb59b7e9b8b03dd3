# The sharded leader on a quiet machine

## The problem

On an overloaded machine the [sharded leader](sharding-the-leader.md) saved less than the one before it. Was that the machine?

## Method

a252804 ("before") and 52df7f7c ("after": shards, porters and the hand-over) ran in turn, three times each, on 32 cores of an AMD EPYC that did nothing else. Each trial had a new cluster, a seed of its own
and 5 s of `mixed`, which is shorter than the target's 8 s. Folders were on tmpfs. The trials equal these commands:

    bench/many-hosts.py run build/pluck --rate R --seconds 5 --clients N --no-verify    # 600 modules on 40 loopback hosts
    build/pluck bench --dir /dev/shm --rate 450000 --seconds 5 --clients 3 --no-verify  # wide

Only the first trial of each build at 150 kHz was verified: 750,008 and 749,490 records, with no fault. No trial failed any other check.

## Figures

| Load | | Saved, kHz | Refused, thousands | Worst p99, ms | Held | Sequencer, µs | Planner or all shards, µs | Porters, µs |
|---|---|---|---|---|---|---|---|---|
| 150 kHz, 4 clients | before | 149, 149, 149 | 0 | 78, 93, 71 | 3 | 6.0, 6.0, 6.0 | 1.9 to 2.2 | |
| | after | 149, 149, 149 | 0 | 57, 52, 69 | 3 | 4.6, 4.7, 4.4 | 7.3 to 7.5 | 1.8 to 1.9 |
| 300 kHz, 4 clients | before | 176, 155, 175 | 410, 708, 532 | 2013, 2022, 2022 | 0 | 3.9, 3.2, 3.5 | 1.0 to 1.3 | |
| | after | 182, 217, 185 | 404, 0, 278 | 2005, 1929, 2005 | 0 | 3.1, 3.7, 3.3 | 5.3 to 6.7 | 0.5 to 0.6 |
| 450 kHz, 4 clients | before | 179, 164, 209 | 1331, 1416, 1174 | 1560, 1594, 1585 | 0 | 2.2, 2.1, 2.2 | 0.7 to 0.8 | |
| | after, not in turn | 176, 178, 170 | 1339, 1333, 1382 | 1602, 1577, 1577 | 0 | 1.7, 1.8, 1.7 | 2.8 to 3.6 | 0.3 to 0.4 |
| 100 kHz, 256 clients | before | 8, 10, 13 | 457, 448, 438 | 1778, 1806, 1736 | 0 | 11.0, 11.7, 11.1 | 0.3 to 0.4 | |
| | after | 99, 99, 95 | 0 | 275, 199, 579 | 1 | 6.2, 6.1, 6.7 | 7.6 to 8.5 | 16.5 to 16.9 |
| `wide`, 450 kHz | before | 448, 445, 449 | 0 | 59, 78, 75 | 3 | 1.9, 2.1, 2.0 | 0.8 to 0.9 | |
| | after | 409, 446, 404 | 0 | 501, 88, 579 | 1 | 2.4, 2.2, 2.5 | 0.9 to 1.0 | 0.3 to 0.6 |

The times are for each decision, refused ones too, so **the 1.7 µs in overload do not meet the aim of 2.** The row that was not in turn comes from the second comparison below, on another machine of the same kind.
The epoch stayed at 1 in every trial on 40 hosts, so overload caused no hand-over there. On `wide` it was not read.

So the great loss on 40 hosts was the busy machine's. But with 4 clients no higher ceiling is shown, and the leader's threads take more time in all. With 256 clients about ten times as much is saved. **`wide` got slower.**

## Two remedies for `wide`

Its one shard is inline, and the sequencer is 97% busy. Each remedy was built alone on 52df7f7c, and the three ran in turn at 450 kHz, unverified.

| | Saved, kHz | Worst p99, ms | Held | Sequencer, µs | Sequencer busy | Trigger nodes' cores |
|---|---|---|---|---|---|---|
| Unchanged | 345, 392, 396 | 1569, 734, 709 | 0 | 2.8, 2.5, 2.5 | 95 to 97% | 2.3 to 2.6 |
| A tree from 16 windows on, and not 256 | 420, 379, 377 | 390, 935, 981 | 0 | 2.4, 2.6, 2.6 | 96 to 97% | 2.3 to 2.4 |
| **A thread for the one shard** | 448, 448, 446 | 92, 57, 72 | 3 | 1.8, 1.8, 1.9 | 77 to 84% | 2.6 to 2.8 |

The list of windows was the first suspect, but a shorter one shows no gain. With a thread, the shard is the next limit: it is 83 to 89% busy. What the thread costs at low rates, in other mixes or on few cores was not measured.

## The next bottleneck

**With 4 clients on 40 hosts it is still the sequencer.** At 300 kHz it ran for 72 to 79% of the time and waited for a core for 18 to 24%, so it was hardly ever idle, and the waits were in the intake.
Its profile by `perf` is flat: 65% in Pluck, 17% in the kernel and 14% in the C library. The largest functions are `_int_malloc` and `TriggerTable::find` with 4% each, then `Shards::claim` and `KeptPacks::add` with 3%.
No local change will halve that.

**With 256 clients, "the sequencer is idle half of the time" was a wrong reading.** It ran for 59 to 62% and waited for a core for 29 to 33%. In a single trial with cores 0 to 9 for the control hosts, and the rest for
data hosts and clients, it waited for 3%, and 100 kHz held with a p99 of 68 ms. It was then 75% busy, at 7.8 µs. Its profile is flat here too; `InboxItem::room`, `make_ready` and `take_turns` have 7% together.

Still to measure: the sustained rates with 1 and 256 clients, and the ceiling when the control hosts have cores of their own.
