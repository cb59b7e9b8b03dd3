# The leader at 80 kHz on 150 machines

After [the first changes](the-leaders-thread-with-150-hosts.md) the leader's main thread was full at 72 kHz, with 12,500 messages a second
and about 41% of its time in the kernel. A commit took 16 to 25 ms against the floor's 5.

Counts and mean waits here are from `bench-sequencing --host-speed 1000 --seed 1`, whose time is simulated. Instructions are callgrind's within
its timed steps, for each trigger at 80 kHz, with Clang -O1. They leave out sockets, the planner's thread and cache misses.

## Fewer and larger jobs

A tick of 10 ms alone had gained nothing, since jobs were cut at 8 MiB. A job of small triggers may now have 3 MiB for each host that shares
its modules. No part can be larger than before, so a pack still fits a blob, and a builder's room is still counted in the old full jobs.
Large triggers keep their small jobs, which small packs must be able to overtake. All groups have the same ticks, so a trigger on several waits
for one tick and not for the latest of several. That was not measured by itself.

| Load | Jobs a second | Log, bytes a record | Mean wait, ms |
|---|---|---|---|
| 20 kHz | 3,187 to 1,614 | 151 to 110 | 34.9 to 37.3 |
| 80 kHz | 4,456 to 2,169 | 109 to 96 | 35.7 to 39.0 |

The instructions did not fall. The gain is in messages, packs and syncs, and it costs 2 to 3 ms of every wait.

## The commit

A leader used an etcd member drawn at random. A swap through etcd's leader on the same host takes one round trip, and one through a follower on
another host takes three. Once a swap is longer than the 7 ms between pages, pages also queue behind it. The leader now uses etcd's leader, and
has that hand over to the member on its own host.

Mean waits at 20 kHz in ms, with stores and swaps that vary by half either way:

| Store, swap | As it was | Pages timed to end with the swap | The same, a quarter of a swap sooner | No timing, and no 5 ms between swaps |
|---|---|---|---|---|
| 5, 5 | 30.9 | 30.9 | | |
| 5, 8 | 37.3 | 36.1 | 37.4 | 36.7 |
| 5, 11 | 41.9 | 41.3 | 43.2 | 41.8 |
| 8, 8 | 39.7 | 39.6 | 40.0 | 39.5 |
| 4, 14 | 45.9 | 44.9 | 46.6 | 45.8 |

So each round trip of 3 ms in a swap costs about 5.5 ms, and timing the pages gains under 1. That was expected to gain 3.5, and was taken back:
see "Time each page to be stored as etcd comes free". The last column is what stands.

The price of the handover is that the leader's host always has etcd's leader too, where it had in one case of three. With that host cut off,
both ways or one, the longest wait was 0.96 to 1.45 s in 12 trials, against 0.70 to 1.33 before.

The three members take 0.7 to 1.0 cores at 120 to 135 swaps a second on one busy machine. 39% of the busiest was in the kernel, mostly switching
threads. `GOMAXPROCS=1` saved about a fifth, but the waits were longer in both pairs of runs, and `GOGC=100` saved nothing. Neither was taken.

Not tried: overlapping swaps, and committing on two fenced storage nodes with no swap at all. Only the second could reach the floor, and it
needs a new takeover and a new model check.

## Claims

On 153 loopback hosts at 60 kHz, Keeps took about a quarter of the thread, half of that in system calls. Coarse claims were at first put aside,
since listing was only 3% there. Real machines showed that to be wrong: at 80 kHz the tree of windows took 24% of the thread and malloc 16%.
The loopback cluster had a sixteenth of the real sampling rate, and so far fewer leaves in that tree, which is the likely reason.

| Change | Instructions |
|---|---|
| With the larger jobs | 13,127 |
| A module's bound falls as windows end, so the claim for disk room seldom needs exact sizes | 11,902 |
| From about 40 kHz a round of Keeps takes 200 ms, which halves their 3,000 messages a second. Other work was merged too. | 11,228 |
| Recent short windows are only noted, and are claimed as one range | 9,960 |

64 shortcuts into the tree in place of 16 gained 1%, and were not kept.

The coarse range, or cover, is a claim like any other, so R3 holds whenever the leader dies. It is used only while the module's claims
with it fit half of the hold (A1). If no leader follows for half the buffer, each node copies up to 0.5 s of its links that nobody needs. So
there is no cover with fewer than 2,048 unsaved windows. Nor is there while a clock is off or a silent node has claims of its own.

An idle leader sends as many Keeps as before. Fewer would make live time coarser, and it has time to spare.

With GCC -O2 the changes of this section took a trigger from 11,270 instructions to 8,864, and Keeps from about 3 MB a second to 0.3.
Their gain in cache misses should be larger, and shows only on real machines.
