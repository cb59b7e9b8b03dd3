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

## Options that lost

- **Exact changes in each Keep.** This was the first plan, and lost on paper. A module has at most 1,500 ranges here, and 250 change in each round, so the Keep shrinks by less than half once the spans are counted. A lookup for each span costs more than listing all. And a node must rewrite its stored Keep and the lists for the rings' writers whole in any case, since their layout is fixed. So a Keep's cost is bounded by time and not by its changes.
- **Coarser claims.** A cover over old frames is copied to the holds, which is hundreds of gigabytes on the real detector.
- **Holding intake back instead of refusing.** Prompt decisions would wait behind the late ones, and those would age towards the buffer's end.

## Wrong guesses

- We expected cheaper claims to be the cure. They were not: the load is beyond what eight data cores can save, so the backlog grew until the copying alone starved the nodes. Only the bound on the backlog keeps the cluster out of that state.

## What it costs

A late trigger that is put off has no claim for up to 750 ms. If all trigger nodes fail just then, and stay away until its window has left the rings, its record has gaps. Its client has not heard `accepted`. Before, that moment was one round of Keeps.

The simulator now charges each range in a Keep to its node, and fails a trial in which a node falls a second behind.

Two more costs were found later by reading, by a model that wrote none of the code. Neither has been run.

- **One failed leader can be enough.** A window is put off with as little as 2 s of ring left, and 1.25 s after the longer delay. A leader that freezes just then, and takes 2 s to replace, costs that trigger samples. Its client has not heard `accepted`.
- **A dead data host can fill the bound for all modules.** The late triggers that wait for it count for 2 to 4 s each. At three modules a trigger, 11,000 to 22,000 of them a second reach the bound. Late decisions on sound modules are then `busy` too, until the host is given up.
