# Shards plan batches, and jobs know their uses

## The problem

A shard made a wish, a plan of 208 B and up to three shared pointers for each trigger. When a job ended it went to each of its plans, which had left the cache. That was half of a shard's time, and the claims were most of the rest.
From 20 ms on, each module's window also got a list of packs, even if no other trigger shared it. At 200 kHz on 600 modules such a window has about one trigger.

## The design

The sequencer sends flat batches with the samples and modules of their rows. A *use* is a batch, a source and the rows that need it. The source is a job or a shared window, and a shared window is itself a batch of one row.
A row gets its piece when no use has it open. A job that reports with links missing keeps only the rows on those modules. A batch with rows that wait for a retry is compacted once three quarters of it have gone, since one stalled link would otherwise keep every batch.

The pieces go back as before, one for each row. To have a Draft belong to a use, report in `Recorder::release` and drop `add_piece`.

A long window is shared only if it has over 64 jobs, or if most of its modules have had eight windows that end in about the same 32nd of its length. A higher fixed length would only have moved the cliff, and would have made hot regions dearer. We chose the eight on paper.

## What each change gained

`bench-sequencing --array --seed 1`, on a machine with a load average of 150 to 200 and no counters of instructions. Its times varied by a fifth between runs. So this table gives the samples in planning over those in `Keeper::take`, which did not change, from one profile each.

| Build | `mixed` at 500 kHz | 150 kHz, late by 0 to 2 s |
|---|---|---|
| Before | 1.67, 1.80 | 1.26 |
| Uses, with their rows chained through one list | 1.44 | |
| A list of rows for each use; the Coverage prefetched; jobs' lists reused | 1.36 | About 1.0 |
| One list of ranges for each job, sorted by module when it is sealed | 1.12 | 0.91 |

In turn, on `mixed`, the shards took 5.6, 5.5 and 5.0 µs for a trigger before, and 4.4, 3.8 and 4.7 after. The sequencer took 2.1 to 2.5 with either.

On 30 loopback hosts, with the leader's threads getting a third to a half of a core each, 21 ms windows at 200 kHz saved 14,500 a second before, and 35,000 to 41,000 after. 19 ms saved 40,000, and 71,000 to 99,000. These were not in turn, and show little more than a direction.

## On a quiet machine

`bench-sequencing --array --seed 1 --rate 500000 --seconds 2 --clients N` on 32 cores, in turn, in ns for each trigger. There was time for only two rounds with 4 clients and one with 256. Other changes also lie between these commits, most of them between the first two.

| Build | Shards, 4 clients | 256 | Sequencer, 4 | 256 | Porters, 4 | 256 |
|---|---|---|---|---|---|---|
| 933e551b, before | 3,536, 3,369 | 3,713 | 1,533, 1,458 | 1,709 | 829, 920 | 1,117 |
| d1583ccb, with uses | 2,961, 2,851 | 2,934 | 1,623, 1,583 | 1,672 | 567, 565 | 682 |
| dfa0f6a3, with the porters' batches too | 3,259, 2,674 | 2,714 | 1,634, 1,562 | 1,683 | 675, 501 | 555 |

So by d1583ccb the shards take 15 to 21% less, and with 4 clients the sequencer takes 6 and 9% more. In a whole cluster at 500 kHz from 4 clients, 496043ae's shards took 2.4 to 2.9 µs where 972fa891's took 4.2 to 4.9.
**That raised no rate,** because [the sequencer is the limit](porters-make-batches.md#on-a-quiet-machine).

**The cliff at 20 ms is gone.** These offer 200 kHz for 4 s on 16 cores, twice in turn, with another cluster under load on the other 16. A star marks a run in which the machine's own host held its processors back. One record in 64 was verified, and was right.

| Windows | 972fa891: kHz (p99, ms) | 496043ae |
|---|---|---|
| 19 ms | 180 (2,483), 197 (587)* | 180 (1,124)*, 198 (641) |
| 21 ms | 92 (2,332), 88 (2,038)*; 49% and 40% refused | 195 (304)*, 198 (234); none refused |

Only the last of those runs is within a p99 of 250 ms. At 21 ms the sequencer takes 0.82 to 0.84 cores. The loads of 19 ms came first, and we did not find why they waited longer.

## Wrong guesses, and what stands in the way

We expected the shards to fall from 6 to 2 µs. Planning is still about 1.7 µs, where an experiment with warm caches, one thread and no messages took 0.6 to 0.7.

- **The objects were not most of the cost.** Cache misses were, on the Coverage and on each module's list of ranges, which the first version kept. Prefetching the Coverage moved the stall to those lists.
- **A chain of rows is slow to walk.** It needs no allocation, but each step waits for the last one's miss.
- **The claims are 43% of a shard,** and the Keeper's table of triggers is a third of that. Planning no longer reads it. Jobs' messages are 12%.
- **The cliff at 20 ms had a second cause.** From that length on, `Needs` counts each window exactly, on the sequencer. At 70 kHz that thread took 0.26 cores for 19 ms, and 0.44 and 0.52 for 21 ms, while the shards took 0.56 and 0.65 to 0.66.
- **Late windows still miss the cache** twice on each module. Prefetching gained less than we hoped.

Rounds no longer go to another thread under load, which concerned only machines with fewer than 8 cores. We did not measure that. They still do while there are very many gaps.

## A step that was nearly too long

`test_a_record_with_millions_of_gaps_costs_no_takeover` failed twice in four runs. The sequencer searched the 3.9 million gaps twice for silent nodes, in 45 ms, and the test makes that ten times as long. 972fa891 took 39 ms, and passed its three runs. The gaps are now searched once, in 20 and 24 ms, and both of those runs passed.
