# A leaner sequencer

## The problem

After [sharding](the-sharded-leader-on-a-quiet-machine.md), the sequencing thread still took 4.5 µs for a trigger, and 600 modules on 40 loopback hosts saved about 200 kHz. With 256 clients it was a quarter of that.
The aims are 2 µs, 450 kHz and 0.9. The roofline is a model's: 0.3 to 0.5 µs to tell retries, number, log and answer.

The profile was flat, but its top had one cause: memory that another core had touched last. A trigger has two or three shards, and for each it sent 128 bytes down and got over 200 back, with a shared count for every list of packs.

## What was changed

The counts are from one profile each of the sequencer on ten racks at 200 kHz, of about 1,300 to 1,550 samples. The second build had other changes too. These four were not timed one by one.

| Change | Functions that it concerns | Samples before | After |
|---|---|---|---|
| A shard's pieces are one flat batch, which has each list once. The sequencer holds a list with a count of its own, and that remembers its place in the page. | Adding and destroying packs, `place_of` | 133 | 53, and part of the 58 of `Shards::take` |
| `TriggerTable` has shortcuts in front of its tree. `accepted` follows a cursor over the committed triggers, and not a heap. | `TriggerTable::find` | 61 | Inline, and so not seen |
| Claims and plans are flat, at 72 bytes for a shard | `Shards::claim` | 41 | 13 |
| The recorded times and the set of saved triggers are made once for a page | `RangeSet::add` | 19 | 5 |
| All four | malloc and free | 250 | 141 |

Five more followed.

- **Spacing.** A shard or porter wakes the sequencer at most once a millisecond.
- **Pace.** With 25 or more clients asking, the leader has them space their batches, so that about 25,000 messages a second come in. No thread of the leader could make a system call for each decision.
- **Cover.** The busiest module is in about a third of all triggers, and each window counts as a frame at least. From some 7,600 unsaved ones on, their sum passed the hold, and the sequencer worked out the overlaps on every module. `TimeCover` bounds any module by the time that all windows touch. This was found by arithmetic, and not in a profile.
- **Freeing.** A porter keeps its decoded batches for 10 ms, so that it frees most of them itself.
- **Prefetching** of committed triggers and small batches, and fewer sweeps of the keys.

## All together

c0bce061 and a build with all but the freeing ran in turn, three times each, on 32 quiet cores: `bench/many-hosts.py run build/pluck --rate R --seconds 4 --clients N --no-verify`. The second build also had other work of the same day. No trial held its rate.

| Offered | | Saved, kHz | Sequencer ran | It waited for a core |
|---|---|---|---|---|
| 450 kHz, 4 clients | before | 208, 210, 205 | 76 to 80% | 14 to 19% |
| | after | 259, 265, 251 | 65 to 67% | 27 to 30% |
| 300 kHz, 256 clients | before | 66, 53, 47 | 50 to 54% | 36 to 40% |
| | after | 205, 212, 195 | 64 to 68% | 27 to 30% |

That is 2.5 µs for each saved trigger where it was 3.7, refusals included, and 3.3 with 256 clients, who get 0.79 of what four do. **All three aims are missed.**

## Below the ceiling, and single changes

The merged build ran in turn with one that had a switch for each of four changes (f6f67450). Trials lasted 3 s, but for the last two rows' 5 and 8. Only the first with 256 clients was verified: 539,642 records, with no fault.
**The machine's host was contended for the second half,** and took 4 to 9 of its cores. Those trials are in brackets, and compare nothing.

| Load | Build | Saved, kHz | Worst p99, ms | Sequencer, µs |
|---|---|---|---|---|
| 250 kHz, 4 clients | whole | 232, 248, (32) | 348, 74, (2363) | 3.04, 2.69 |
| | no cover | 246, (61, 71) | 111, (2097, 2064) | 2.65 |
| | no spacing | 248, (51, 103) | 81, (2147, 2055) | 2.67 |
| 180 kHz, 256 clients | whole | 177, 177, (40) | 197, 145, (2416) | 3.42, 3.26 |
| | no freeing | 177, (33, 70) | 151, (4731, 2248) | 3.26 |
| `wide`, 20 kHz | whole | 20 | 25, 24, (32) | 10.5, 11.4 |
| | the shard inline | 20 | 24, (56, 29) | 17.3 |
| 380 kHz, 4 clients, cores 0 to 8 for the control hosts alone | whole | 377, 377, (145) | 96, 86, (1980) | 2.40, 2.36 |
| `wide`, 450 kHz | whole | 449, 448, (278) | 56, 59, (1871) | 1.55, 1.56 |

**The cover, the spacing and the freeing show no gain by themselves,** in one good trial each. By the arithmetic, the cover should matter only at higher rates or longer waits. The pace was not measured alone. The first trial with 256 clients did not count as held.

The lone shard's thread costs no wait at 20 kHz, and about 0.07 cores. **With cores of its own the leader holds 380 kHz,** and the sequencer is then 88% busy. That was not tried with the earlier build.

## One shard's lag

New decisions waited while any shard was behind. Now they wait only while all are, and a shard's lag counts as its groups' wait, so the usual rule refuses only their triggers.
A short pause for all before that was considered. But a slow shard catches up in each such pause, and so would still set everybody's rate.

## What limits it now

Still the sequencer. On ten racks a quarter of its time is in the kernel, for pages and for the questions to storage nodes and builders, and an eighth in the C library. No function has over 5%.
On one machine it also waits for a core for over a quarter of the time, unless the control hosts have cores of their own. The likely cause is that the kernel shares out time by session: the leader's threads split one share, and each of 40 hosts has a whole one.

| Not built | Why |
|---|---|
| Pages and the storage nodes' sockets on a thread of their own | The next thing to try. The writer and the hand-over read those sockets' queues and counters, so it is more than a porter. |
| A library's allocator | It would replace malloc in every role, and [cost memory there](memory.md#which-allocator) |
| Answers encoded by porters, and no walk of the modules in a review | Each is under 1% of the profile |
| Standbys that decode in parallel | They took 0.34 to 0.39 cores at 260 kHz. They read the newest page twice. |

**Wrong guess:** that a machine which is also compiling could show any of this. There the leader got a fifth of a core, and handed over.
