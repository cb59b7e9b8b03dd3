# Sharding the leader

## The problem

On 200 hosts the leader's one thread was 81% busy at 20 kHz, and the cluster held 35 kHz. It took 7 to 13 µs for a trigger, of which a profile showed 7 to 14% to be serial. A bare loop that tells retries,
numbers and logs takes an estimated 0.3 to 0.5 µs. The target is 2.

## Where to cut

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Several logs | Most records span groups, and retries, the cursor and runs are global |
| Coordinators on the data hosts | Each needs a fence and an inheritance of its own |
| Shards that also judge their readout nodes, hold early triggers and ask for left packs | The clock is a median over all nodes. Dead time, the run clock, the judge and the record stage all read the nodes' state, so nearly all of it would be copied back. A builder has one slot for that question. |
| **Shards that have only what grows with the rate:** claims, Keeps, planning and jobs, with their sockets | |

So a shard passes each `Kept` up, and gets a verdict on its nodes every 10 ms. A node's return and its acknowledgements are then in one queue (R4). The sequencer gathers the left packs once, and
all shards read one index of them.

Threads and connections belong to the node and not to the epoch, so a successor can connect before it leads, and a deposed leader joins no thread.

## Admission

| Option | Verdict |
|---|---|
| A shard reports each module's size, and the bound adds what was charged since. If it fails, park the batch and ask. | Not built. With a full hold, every refusal would cost a round trip. |
| **The sequencer sums the windows' lengths, and counts them itself when the sum does not fit** | Exact, and it needs no report. Windows of 20 ms or more are counted at once. |
| The same for the disks | Not built. Room is claimed at three times the need, ten times a second, so either all windows are counted or a hot module's room is claimed hundreds of times. |
| **For the disks, each shard's audit plus all that was charged since** | An assertion compares the bound with what the sequencer has counted |

In a stall, or with long windows, the sequencer thus does the counting as it did before, and the shard does it too.

## The join

A piece needs no attempt number, since a trigger's next fetch begins only after every shard has answered the last. An interim record needs a piece of either kind from each shard. A shard
with none of the awaited links then drops its claims, and so keeps its coarse ones. A wrong clock ends those only in its own shard, too.

A doubt of a storage node ends sharing only where there are packs on it. The trap is a job that stored there before the doubt and reports after it. Until all such jobs have reported, new triggers
are checked against the doubt. No scenario caught the removal of that rule, so it has a unit test.

## What it costs with few hosts

Instructions of the leader's step for each trigger, by callgrind, in `bench-sequencing --seconds 1 --seed 1`. The one shard is inline. The later columns also include the decoding of jobs' reports.

| | Before | As first built | With fewer exact sizes, and inline lists of packs |
|---|---|---|---|
| `mixed`, 20 kHz | 14,384 | 24,204 | 16,560 |
| `mixed`, 100 kHz | 8,624 | 11,569 | 9,838 |
| Windows of 2 s, 20 kHz | 13,356 | 35,211 | 17,830 |

The wrong guess was that an exact size is cheap while the windows are few. Each audit worked out every module, and the sequencer counted every window as well. Now both go by bounds until one fails or doubles.
An inline shard still costs 14 to 15% more than no shard did, and 33% with long windows.

## With many hosts

**No gain in the sustained rate is shown yet, and the 2 µs are missed.** All trials shared the machine with builds, at a load of 30 to 85 on 32 cores. These are single runs of `bench/many-hosts.py`,
with 40 hosts and four shards. None held its rate.

| Offered | Saved, kHz: before | sharded | Sequencer's cores: before | sharded | Whole leader's cores: before | sharded |
|---|---|---|---|---|---|---|
| 100 kHz, as first built | 62 | 29 | 0.49 | 0.20 | 0.65 | 0.65 |
| 200 kHz, with fewer exact sizes | 107 | 72 | 0.64 | 0.36 | 0.91 | 1.00 |

So on a starved machine the shards lose. The leader got about as much time with five threads as with two, probably since the kernel shares it out by session, and the sequencer waited for a core
60 to 76% of the time. With the clients' threads and the hand-over as well, one run held 100 kHz, unverified, at a p99 of 192 ms; three others missed 100 or 200 kHz. In at least two the standbys' time
suggests that the lead moved, so their times for each thread mean little.

By callgrind, on 150 modelled hosts at 80 kHz, 38% of the step's 14,561 instructions for a trigger are in the shard. The other 9,000 compare with 13,383 before, and still include any decoding of decisions on that thread.
That is far from the tenth that must be serial. On real sockets the sequencer's profile is flat: the C library, mostly its allocator, has a fifth, and so has the kernel.

| Change to the join | Its two hottest functions, in % of the sequencer |
|---|---|
| A hash table of partial records | 14 |
| A pool of slots. The misses of the cache stayed. | 11 |
| Pieces, triggers and slots are prefetched, 32 at a time | Neither is among the first 22. The slots and the prefetching take 3. |

Each shard first asked all builders in turn whether they were well. Now it asks other shards' builders only while something is wrong. That was a wrong guess at why `RealShape` had 2.54 messages for a trigger:
its leader had no threads, and the burst had met the round of all hosts' notes. Those now go in batches.

## What is left

- [On a quiet machine](the-sharded-leader-on-a-quiet-machine.md) the sequencer is still the limit.
- One shard that was far behind held up all new decisions. [That has changed](a-leaner-sequencer.md#one-shards-lag).
- There are still at most 16 groups, and a million unsaved triggers.
- A host's return (the other groups' waits) was not measured again.
