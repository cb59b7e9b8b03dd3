# One record stage

## The problem

Five classes stood between the planner and `saved`: ReturnFetch, RecordedTimes, SecondFetch, LongRecords and SavedGate. Each came from a bug, and each kept its own copy of a record's packs and
gaps. Lambdas in the leader's constructor chained them, and the leader itself held a sixth copy for inherited interim records. So the order of the checks was written nowhere, and a record that
had waited in one class skipped the checks before it, unless someone added a way back, as `record_mended` was. Shards will need one place where a record's pieces meet.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the classes, behind one interface in a list | The copies stay, and so does the question of where a record goes after a wait |
| Keep the draft in `Trigger` | Inherited records have no trigger, and every trigger that waits for its window would carry 200 bytes more |
| A coroutine for each record | An allocation for each, and waits that no budget or status can see |
| **A `Draft` with a state, and one function, `awaits()`, that looks at everything anew** | |

`Draft` is plain data, with the rules for joining fetches. `RecordStage` has four places for it: being fetched, waiting for a node, in the queue of long records, and appended.

## What became one

- The return fetch and the second fetch each had a rule for what two attempts lack. It is now one function. An inherited interim record is just a draft that has its first piece.
- Three kinds of waiting share one queue and one round of 10 ms. A record that waits for a readout node's word may thus go 10 ms later than before, and counts among those for which a leader
  that hears few storage nodes gives way.
- Every wait ends by asking all the questions again. So a record that is complete only through two fetches together now waits for a node's word too, which it did not.

## Measured

| | Before | After |
|---|---|---|
| Lines in `src` that the change removes and adds | 913 | 661 |
| `leader.cpp` | 596 | 492 |
| Instructions of the leader's step for each trigger, by callgrind, in `bench-sequencing --rate 100000 --seconds 1 --seed 1` | 8,451 | 8,430 |

The instructions are against bae1f6b, so they include the check for [stalls](busy-after-a-stall.md). The machine was too busy for times.

## For the shards

`RecordStage::Sources` is all that the stage touches on the fetching side. Its orders are plan again, forget what is in doubt, narrow, and the recorded times. Its questions are whether a node is given up or unheard,
whether room is short, the gaps for repeated timestamps, and the detector time. With shards the orders go into the queue, and the answers come from what the shards last reported. Still to build:

- **A count of pieces.** `Draft::join` takes pieces of disjoint links already, but one planner gives one piece for each fetch. `on_piece` must hold a draft until all shards have answered, and make the interim record from all of them.
- **An attempt in each piece,** so that a late one of the first fetch is not taken for the second's.
- **Doubt before the append.** `PlanningDesk::on_progress` doubts unheard storage nodes, and `plan` sets `Trigger::packs_since`. Both must travel with the piece.
- **R4 needs order.** A node's return must reach the stage no later than its acknowledgement reaches `accepted`, so both belong in one queue.

Claims already narrow only after the interim record's commit, in `tell_readouts`.

## Tests

The three mutations of these classes moved with them. New ones for a node that is back and for the wait for copies passed every scenario, since only cluster tests covered those rules.
`record_stage_test.cpp` now catches them, and one for the second fetch. Calling a record with a lost pack complete was caught by no scenario until one was added to `holes_test.cpp`.
