# Sick hosts

## The problem

On 150 shared machines the p99 at 20 kHz was 460 to 1,500 ms, where the bare model had 180 to 220 ([the table](where-the-time-goes.md)). A tenth to a quarter of them had two to five of eight cores stolen.
There every message waits for a core several times, so a round trip takes 10 to 100 ms. Every job needs every host of its group, and each of its ten parts needs a partner too.

## The question for 44 machines

Which way of getting a sick host's samples out gives the shortest tail, and what do a finer rule for relief and a choice of partners gain? And why do simulated links fall behind?
Stolen cores delay the machine's network as well as its programs, which one machine cannot imitate. Four groups of ten are the fewest that have sick hosts and partners outside their groups.

Three clusters answered it, of 40, 40 and 20 data machines with 30 links each. A patched build changed its rule every 4 s during one load of `mixed`, and the leader logged each job. The first second of each turn is left out.
Rates are those of 200 such hosts, and no run was verified. Times are those of a job, from its builder to its report, as p50 / p90 / p99 in ms. A rule can inherit a backlog from the one before it, which spoils some p99s.

## What each change gained

The first cluster had a round trip of 1.8 ms, and ports that were full at 95 kHz. Each row has the changes of those above it, down to the two rivals. All had the first try for [late links](#late-links).

| Rule | 20 kHz | 50 kHz | 100 kHz |
|---|---|---|---|
| As it was | 35 / 68 / 161 | 54 / 133 / 357 | |
| Copies avoid nodes that answer slowly | 31 / 61 / 174 | | |
| Relief by a part's time, for up to two fifths | 34 / 68 / 133 | | |
| A stand-in for each relieved host | 29 / 56 / 110 | 42 / 108 / 288 | |
| No part goes back to a relieved builder | 27 / 51 / 109 | 41 / 276 / 1,046 | 64 / 600 / 4,867 |
| Rival: the sick host sends its pack to the job's builder | 26 / 50 / 91 | 40 / 88 / 204 | 43 / 73 / 3,162 |
| Rival: the job's builder pulls with no cap | 27 / 49 / 137 | 40 / 71 / 131 | |
| The bare model, for 6 to 8 s, which gives no p90 | 28 / – / 71 | 42 / – / 199 | 43 / – / 165 |

- **Slow answers.** A healthy host's `store` went from 7.5 / 16 / 37 to 7.2 / 14 / 28, and a page's third copy from 5.1 / 14 / 88 to 4.5 / 9.3 / 28. The old rule rested a partner only once a copy had been sent again elsewhere.
  The leader's word does not help, since partners lie in other groups, which other shards own. Heartbeats are sent anyway, and unlike a trial copy they delay no trigger.
- **More relief by itself made the median worse,** because relieved hosts took turns at one builder ([1502](bugs/1502-small-triggers-wait-for-the-wide-window.md)). It pays only with stand-ins.
- **Stand-ins were not enough.** From 50 kHz on, pulls fell seconds behind, and both rivals worked such a backlog off within a turn. The window was 1 MiB for each round trip, and a host must deliver 2.5 MB every 10 ms.
  So a host whose parts are taken over may now owe all that it delivers in 200 ms. That is safe for the same reason as a pack to a partner is: one sender causes no incast.
- A part still goes back to a relieved builder once a pull is 100 ms late, where it was 40. That protects a readout node whose one thread is the limit, which these machines never showed.

The second cluster had that window, a round trip of 2.8 ms, and three or four relieved hosts in most groups. The third tried several connections.

| Rule | Second: 50 kHz | 100 kHz | Third: 90 kHz |
|---|---|---|---|
| Stand-ins with the new window | 46 / 97 / 191 | 90 / 451 / 2,596 | 42 / 122 / 496 |
| **The same on several connections** | | | **39 / 69 / 186** |
| That with no window at all | | | 41 / 74 / 131 |
| Rival: the sick host sends its pack | 38 / 75 / 132 | 61 / 154 / 3,468 | |
| Rival: the job's builder pulls with no cap | 41 / 68 / 112 | 64 / 135 / 791 | 36 / 59 / 97 |
| The bare model | 38 / – / 129 | 49 / – / 2,102 | |

The guess that the window was the whole cause was wrong. With one relieved host in a group, the stand-ins' pulls took as long as the rival's. With four, a host that had one stand-in took 265 ms at the p90 against 51, though that stand-in stored as quickly as any.
What differed was that the rival spread a host's bytes over six TCP connections. These machines use BBR, which paces a connection at about the rate that it has lately carried, so we suppose that one alone cannot make up for a stall. Four connections to the one stand-in gained most of the difference. We did not look at TCP's own figures.

## The choice

**Pulling stays.** To have the sick host make the pack gains nothing over a pull that is not held back: either way one message goes in and its bytes leave once. It would need two more messages, and would not work at format 5. [The patch](a-sick-host-sends-its-pack.patch) has it, with the trial's switches.

**Both rivals are still quicker than what is kept,** by about 3 ms at the median, 10 at the p90 and up to half at the p99. They let up to four hosts answer one builder at once, which overflows a shallow queue ([121](bugs/121-cap-overflows-shallow-queues.md)). These machines have no such queue.
A builder could do as storage nodes do, and hold sources back only once packets are lost. That was not built, since it drops some packets first.

## Late links

The stage `lag` now has the time that a job waited for samples, at the readout node or for its retry. In the first load, with all rules, its p99 was 302 ms, and that of `queue` 14.

**The generator falls behind because of the machine.** The patched one logged each write that ended over 100 ms late, 618 in all on the first two clusters. Only three had a page fault, and after 519 it took under 1 ms to make 8 MB of samples in the cache, so the processors were not slow.
On some machines the thread got a tenth to two thirds of the time. On others it ran all the time, and was up to ten times as slow in writing the rings, for a second or so. That points to the memory beneath the virtual machine, which we cannot see. Catching up costs no more for each frame. Nothing was mended.

**Pluck adds little to it.** Of 8,000 retries, 99% left within 11 ms of their links' catching up, so the pace that we had suspected costs nothing. Where a retry of the first load could be matched with late writes in its group, nine in ten had waited less than the worst of those was late. A retry then takes as long as any job.

A job holds up all of its triggers while it waits for samples. So it now waits only 20 ms for a link that seven eighths of its node's have left behind. The first try was 30 ms once half had. One generator thread has a third of a host's links, which most triggers need,
and a tenth of all jobs on the first cluster became retries. With seven eighths it was under 2% at 50 kHz on the second.

## Control machines

| A sick one | What covers it |
|---|---|
| Stores pages | Pages and their third copies now avoid it, by its heartbeats |
| Runs etcd | No write waits for the slower follower, and etcd's leader is on the leader's host |
| Leads | The lead moves only once a thread loses a third of its time |

The leaders had up to 1.4 cores stolen, and stayed. Their commits took 13 to 17 ms, with a p99 of 38 to 59, which is less than a sick data host costs. A later one had 3 stolen for 20 s, and also stayed. Its commits took 25 ms, with a p99 of 92, where they took 12 and 23 once it was well. That is not mended.

## The median

A healthy part is stored in 7 ms at 20 kHz, and the slowest of a job's ten in 10. A page took 3 to 4 ms and a swap as long. One of each is under way at a time, so an entry waits for one and a half of both, and at these low rates for the pages' spacing of up to 7 ms too.
Only the choice of nodes was changed. To have two pages under way would save about 2 ms, and was not tried.

## The question for the whole build

With these changes and the new leader, what do 40 data machines hold with default settings, where does the time go, and what does a restart of all nodes cost them under load? [The answer](where-the-time-goes-on-40-machines.md) is that no rate held.
