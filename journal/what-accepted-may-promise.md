# What `accepted` may promise

## The problem

A trigger has its number before its claim arrives ([112](bugs/112-numbered-but-not-accepted.md)). Under random faults at 20 kHz, 6,910 of 23.6 million records heard `accepted` after their samples had gone.
With no fault at all, 250 kHz of decisions that were late by 0 to 8 s left up to 336,683 such records. The checkers excused them all.

Reading found three ways to that answer:

1. A readout node acknowledged a claim on frames that it no longer had.
2. The client library made up an `accepted` before each `saved`, since a trigger that is saved quickly gets none from the leader. So even a node that had acknowledged nothing seemed to have promised.
3. An interim record with gaps ends the claims on its nodes. They then have nothing to say, and the awaited node's answer secured the trigger.

## Who knows that samples are gone

| Option | Verdict |
|---|---|
| Number a trigger only once it is claimed | Built earlier, and dropped: one silent node stops the detector. See the bug. |
| The node holds `Kept::through` back | It is one number for all triggers, so one late window would hold up every later `accepted` on that node. |
| The leader compares the window with the node's clock | Needs no new field. But it withholds `accepted` from whatever only a hold area has, as for each retry after a long stall. **Kept for version 5.** |
| The node names the frames in each answer | **Chosen.** An answer may be lost, and a leader may be new, so they are named until their claim ends. |

The node looks at a frame once, when it is claimed and older than the buffer. So it costs nothing while claims are young. It names at most 64 ranges for a module, and widens them beyond that, which only puts some `accepted` off until `saved`.

## What clients hear

The first plan was that every record with gaps gets `accepted` only if its claim was acknowledged first. But most triggers are saved before their node's next turn, so one excluded link would have taken `accepted` from most triggers on its module.
Now the leader sends it with `saved`, unless a gap is `overwritten` or `readout_unreachable`. The library makes it up only for a complete record or a dump. No message to clients has changed.

- A retry of a saved record with gaps hears only `saved`. The index of keys has one bit for a record's gaps, and not their reasons.
- A dump's `accepted` promises its order and its room, and never promised what was older than the buffer. It is as before.
- A client of 972fa891 still makes `accepted` up together with `saved`. Nothing that a leader can send prevents that. It never hears it earlier.
- A leader of 972fa891 still says it.

## Refusing what would come too late

| Measure of the lag | Verdict |
|---|---|
| A Keep's round trip | Misses the shard's queue, and claims that go in many parts |
| From a trigger's number to its acknowledgement | A late claim's acknowledgement waits 250 ms on purpose, though the claim is in force. **Kept for version 5,** less 0.5 s. |
| The age of the first trigger whose claim is not in force, at each answer | **Chosen.** It takes one field, and nothing for each trigger. |

The first answers after a stall show a lag as long as the stall, which is over. So a lag must show twice in a row, and is counted only from the last silence.

A window is refused if it begins within 1.5 times the lag and 0.2 s of the rings' end. The rings are at least 0.5 s longer than the buffer, so a lag of under 0.2 s refuses nothing. The factor and the slack are reasoned, and not tuned.
Without a lag, a window that begins before the buffer is taken as ever, since a refusal would lose the rest of it too. For each decision the check is one comparison, which a batch can make once, for its oldest window.

The log has no cause of dead time for this, and a new one would change what is stored. It counts as `large_backlog`, which already stands for a module that refuses only some windows, or as `module` if even the present is out of reach.
