# Passes of a clock

## The problem

A timestamp is a sample's only name. After a clock has gone back, a link takes a second sample of each name. The manual promised that no complete record mixes the two passes, and that two complete records of one window agree.
Four fixes had aimed at that ([29](bugs/029-record-mixes-two-passes.md), [32](bugs/032-same-window-differs.md), [327](bugs/327-fresh-times-count-as-repeated.md), [369](bugs/369-marks-after-two-cold-starts.md)).
Models that wrote none of the code still broke it in eight ways on real processes ([500](bugs/500-step-before-first-keep.md), [924](bugs/924-a-record-is-spliced-from-two-passes.md)).

The ways had three causes.

- The readout node *inferred* repeats from its clock, with a tolerance, and only when the leader called. Links, builders and dumps went on without it.
- The leader was *assumed* to have heard of a repeat after half a second.
- Only complete, logged records counted as a use of a time.

The simulator could show none of it, since a simulated sample's value depended on its timestamp alone.

## The rule

A time is **spent** if other samples may have been given out under it. It is **repeated** once a link may bring it again. As before, the leader takes one sample out of each record of a repeated time, so that it is not complete.
What is new is one invariant: **a sample at or next to a repeated time goes only to a leader which has said that it knows.**

| Who | Does |
|---|---|
| Each Keep | Names the rings and the count of repeats that the leader has heard of. |
| New rings | Give nothing until a Keep names them. What the Keeps call recorded until then is spent, whatever any clock says. |
| The leader | Tells them the log's complete and interim records, all that the node has delivered, and all that its clock has passed. It names them only when no older job is out. |
| The readout node | Calls a spent time repeated once a link has written at or before it. It looks after each copy, and answers "not yet" until the fetch's own leader has heard. |
| A builder | Copies no spent time from the rings itself. So a paused or dead readout process delays a second pass, and hides none. |
| A link's writer | Is unchanged. But its reuse mark now exists only from the leader's word until the links have used it, so it cannot go stale. |
| A dump | Waits for no leader. It lists the gap itself, and what it finds in earlier rings' manifests counts as spent. |

A new leader thus needs no word from a node before it logs a record, and that wait is gone. The two sets of times lie in words of the rings' memory that were padding, so the rule asks nothing of outside sources. No stored format changes.

## Options, on paper

| Option | Why not |
|---|---|
| Drop the second pass | A step of an hour would cost an hour of samples. |
| The writer leaves a hole in the second pass | A window may be one sample long. |
| The writer numbers its passes, each part names its pass, and the log has each node's passes and their times | It is the only one with no remainder. But each page would carry about 1 kB for 150 nodes, dumps' manifests would need a new format, and sources a new build. |
| Count all numbered windows as spent | With right clocks, each reboot would mark the records of windows that were announced ahead, and a whole dump's length. |
| Bound the old rings' times by the steady clock | Two leaders, or two boots, share none. |
| After each fetch of a spent time, ask the node again | It adds a state to the record stage, and still needs new rings to be known first. |
| Open rings only for a leader that etcd has just confirmed | An earlier attempt did, and three seeds failed: see bug 500. Rings would stay shut through a stall of etcd. |

## What went wrong

- Seed 914 had good records marked, with right clocks. The log leaves out a module's own last time if its node has just answered, since such rings used to be open. Shut rings now count as unanswered.
- The first plan kept both sets of spent times in one list of ranges. When such a list is full, its narrowest hole is closed, and after a leap ahead that hole is the present. So they are apart, and a Keep's list closes its earliest hole.

## What it costs

- New rings open at their second Keep and not at their first, and later if an older job of their group is stuck.
- In a second pass, samples go through the readout process, which is slower than a builder that reads the rings. That rate was not measured.
- A record of the first pass that is logged only after the second has begun also lacks one sample.
- On the main path, a builder compares each piece with seven ranges, and a shard looks once more at each finished job's ranges and links. A Keep has about 11 bytes more.

## What remains, by reasoning

- A dump's first pass is unknown to new rings until they have found its manifests. If a record of the second pass is logged before that, the dump gets the gap. But if the host then dies for good, another finishes the dump without one.
- A leader that was deposed two takeovers ago, and still runs, could open new rings before the present leader has ever heard the node. The records of the leader in between would then not count as spent.
- The log may put a module's last record up to 0.1 s too late. Rings that are made again within that time, with a takeover, would mark good records.

The first two need a clock that goes back in a reboot, and two further faults at that moment.

A tester then showed a simpler way, which needs only a takeover during the reboot: [1060](bugs/1060-a-new-leader-calls-a-second-pass-complete.md). It had been seen on paper, and wrongly taken for harmless since no two complete records differ.
