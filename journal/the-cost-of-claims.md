# The cost of claims

## The problem

With no fault, 250 kHz of decisions that were late by 0 to 8 s of a 10 s buffer collapsed a cluster of 600 modules on 30 loopback hosts. The leader changed several times, answers stopped, and accepted triggers lost samples.

Prompt windows lie side by side, so one range claims them all. Scattered ones neither merge nor fit that range. Each is a range of its own on ten nodes, and three in eight are already old enough to be copied to the holds. Four things then fed themselves:

1. **Keeps never finished.** Changes are noted as spans of 64 frames, so scattered ones mark everything. A Keep had room for 131,072 ranges. Beyond that each part was outdated before the next went out, no claims came into force, and the shard listed at its full allowance for ever. This is how samples were lost.
2. **A node planned from scratch every 25 ms,** since with a scattered backlog some frame always comes due.
3. **Admission let the backlog grow to 2 s,** or 500,000 triggers, because it counts bytes. Claiming and copying such a trigger costs more than saving it, on the same cores.
4. **Starved nodes looked silent.** Triggers then got interim records and narrowed claims, and each change in the set of silent nodes had all claims sent again.

The takeovers all came in that last state. A sequencer stops writing to etcd when a shard has not reported for 300 ms, and also while it is in a step of its own. Two steps had no budget: a shard's test for an overfull node walked a tree once for each range of the backlog, and admission counted up to 524,288 scattered windows at once. Both show in the profiles (`WindowTree::walk` with 9 to 13% of the leader, and `WindowTree::descend` on the sequencer). We did not time single steps, so which of them cost which takeover is not known.

## What was done

| Change | Where |
|---|---|
| Under load, a short late window with 1.5 s of buffer left is not claimed for 250 ms, or 750 ms if thousands wait. `through` stays behind it, so nobody hears `accepted` meanwhile. | `PutOffClaims` |
| Only what a node has never had goes in parts. Other changes go in one Keep. | `ClaimBook` |
| After a Keep, a node gets only empty parts for 4 µs a range, and at most 1 s. | `ClaimBook` |
| The test for an overfull node is one pass over two lists. | `ClaimBook` |
| A node gathers its claims once for each change, and leaves out fetches' claims that are far from due. Plans in between look only at what has come due. | `Rescuer` |
| At most 131,072 windows of out-of-order late decisions are unsaved. Further late ones are `busy`. | `ScatteredBacklog` |

No message and nothing in shared memory changed. A node of the last release takes an empty part as it takes any other.

## Measurements

All offer 250 kHz for 10 s, with three modules and 100 µs for each trigger.

| Build | Machine | Saved, kHz | Takeovers | Incomplete | Readout nodes, cores |
|---|---|---|---|---|---|
| Before | Quiet, 16 cores | 11, 9 | 2, 2 | Not known: 250,000 and 664,000 had no answer after 15 s | 3.3, 3.4 |
| All but the bound on the backlog, the longer delay and the overfull test | The same | 14, 24, 56, 9 | 2, 1, 0, 2 | 4,721, 1,164, 23,423, 369 | 3.2 to 3.6 |
| Before | Shared with many compilers | 44 | 0 | 0 | 6.3 |
| All | The same | 54 | 0 | 0 | 1.0 |

On the shared machine the sequencer lacked processor time, so only the last column means much there. Prompt traffic at 250 kHz on the quiet machine cost the same with the second build as before: 0.69 cores for the sequencer, 1.1 for the shards and 1.1 for the readout nodes.

### The whole cure, on a quiet machine

This is 496043ae with the same load, from four clients, with new random traffic each time. It had 16 of 32 cores: six for the control hosts, eight for the data hosts and two for the clients. The samples were not verified. Later commits, such as 84ef4431, were not measured.

| Run | Saved, kHz | `busy` | p99, ms | The last answer after the load, s | Takeovers | Incomplete |
|---|---|---|---|---|---|---|
| 1 | 237 | 4.3% | 312 | 0.10 | 0 | 0 |
| 2 | 224 | 6.4% | 478 | 0.44 | 0 | 0 |
| 3 | 226 | 8.0% | 325 | 0.19 | 0 | 0 |
| 4 | 224 | 9.4% | 549 | 0.11 | 0 | 0 |
| 5 | 239 | 3.8% | 304 | 0.09 | 0 | 0 |

**The aim is met in five runs of five:** 150 kHz, no incomplete record, no takeover, and every answer within 2 s. **250 kHz does not hold,** since some are refused and the p99 is over 250 ms. The sequencer takes 0.90 to 0.93 cores, and the data hosts 7.3 to 7.4 of their 8.
The readout nodes take 2.2 cores, against 1.0 for prompt traffic. In a sixth run, which was profiled and saved 211 kHz, 58% of one node's time went to copying and prefetching samples. No function had over 5.1% of the leader's.

Two harder cases ran once each:

- **All builders stand still for 3 s, and the leader is killed meanwhile.** No record was incomplete, and all was answered 0.2 s after the load. But next to nothing was saved for five seconds, the last two of them after the builders were back.
- **Delays of up to 9.8 s, in a buffer of 10.** It saved 184 kHz with no takeover, and refused 25%. 13,549 records were incomplete, none of them after `accepted`. We did not look at their reasons.

Lighter loads ran twice in turn with 972fa891, beside 2 kHz of prompt decisions, and with another cluster under load on the other 16 cores. A third round did not fit the time. A star marks a run in which the machine's own host held its processors back.

| Load | 972fa891: kHz (p99, ms) | 496043ae |
|---|---|---|
| 150 kHz, all 6 s late | 148 (99), 148 (116)* | 149 (206)*, 149 (115) |
| 50 kHz, late by 0 to 8 s | 50 (175), 49 (143)* | 50 (124)*, 50 (182) |
| 150 kHz, late by 0 to 8 s | 69 (7,314) with 1,625 incomplete; 7 (26,306)* with two takeovers | 146 (448)* with 1.9% refused; 147 (278) |
| The prompt ones beside that: p99 | 5,469, 16,508* | 362*, 202 |

So 150 kHz of scattered decisions narrowly misses the p99 of 250 ms. A part of the new build's records was verified after the last two loads, and was right.
**The sequencer pays for late decisions:** 0.65 and 0.66 cores where it took 0.50 and 0.55 in the first row, and 0.61 and 0.64 for 0.44 and 0.48 in the second. Each shard fell from 0.3 to 0.2. We did not find out which change costs that.

We did not try a `time_to_spare` of 2.75 s, with which a window that is put off would outlast a takeover of 2 s.

## Options that lost

- **Exact changes in each Keep.** This was the first plan, and lost on paper. A module has at most 1,500 ranges here, and 250 change in each round, so the Keep shrinks by less than half once the spans are counted. A lookup for each span costs more than listing all. And a node must rewrite its stored Keep and the lists for the rings' writers whole in any case, since their layout is fixed. So a Keep's cost is bounded by time and not by its changes.
- **Coarser claims.** A cover over old frames is copied to the holds, which is hundreds of gigabytes on the real detector.
- **Holding intake back instead of refusing.** Prompt decisions would wait behind the late ones, and those would age towards the buffer's end.

## Wrong guesses

- We expected cheaper claims to be the cure. They were not: the load is beyond what eight data cores can save, so the backlog grew until the copying alone starved the nodes. Only the bound on the backlog keeps the cluster out of that state.

## What it costs

A late trigger that is put off has no claim for up to 750 ms. If all trigger nodes fail just then, and stay away until its window has left the rings, its record has gaps. Its client has not heard `accepted`. Before, that moment was one round of Keeps.

The simulator now charges each range in a Keep to its node, and fails a trial in which a node falls a second behind. No trial has yet been shown to fail by that: the scenario written for it passes without the rests too, and only the unit tests of `ClaimBook` notice their loss.

Two more costs were found later by reading, by a model that wrote none of the code. Both are fixed since: [1512](bugs/1512-a-put-off-claim-does-not-outlast-a-takeover.md) and [1550](bugs/1550-a-dead-host-makes-late-decisions-on-sound-modules-busy.md).

- **One failed leader can be enough.** A window is put off with as little as 2 s of ring left, and 1.25 s after the longer delay. A leader that freezes just then, and takes 2 s to replace, costs that trigger samples. Its client has not heard `accepted`.
- **A dead data host can fill the bound for all modules.** The late triggers that wait for it count for 2 to 4 s each. At three modules a trigger, 11,000 to 22,000 of them a second reach the bound. Late decisions on sound modules are then `busy` too, until the host is given up.
