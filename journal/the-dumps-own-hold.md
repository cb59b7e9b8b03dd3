# The dumps' own hold

## The problem

Triggers are promised `hold_s` of each link. A dump is promised to outlast an outage of about `buffer_s` + `hold_s`. Both promises rested on the same memory, and the dump got what was left
([875](bugs/875-a-later-trigger-takes-a-dumps-hold.md)). Its part was measured in time, for a whole module, so any time that needed no room used it up
([1120](bugs/1120-a-lagging-link-wastes-its-neighbours-dump-hold.md)).

## Where the room comes from

Only the last option was built.

| Option | Why |
|---|---|
| Refuse triggers during a dump | They are promised to go on beside it. |
| Halve the hold during a dump | It weakens both promises, and triggers that were accepted before the dump may have all of it. |
| Lend the dump the slots that triggers have yet to fill, and take them back | It would pass the finder's script, whose trigger lies ahead. It fails if the outage begins at the end of a long window. The ring's writer would also have to free slots, without a lock. |
| Reserve more memory when a dump comes | A supernova would be refused for want of it, and untouched memory is slower than the links ([holds](holds.md)). |
| **Give each hold area `hold_s` more, for dumps** | Chosen. |

Two separate areas would need no counting. But every read would look in both, and a frame would have to move when a trigger's claim on it ends before the dump's. So there is one set of slots, and
a shared count of the frames that only dumps claim. The ring's writer adds to it, and the node corrects it at each plan. Frames of a saved trigger that a dump still claims pass to that count, as far as they fit.

## What a dump claims

All that it has yet to write, link by link. Time that a link lags in, is silent in, or has lost takes no slot, and so costs nothing. No rule is needed for any of them.
Only time that a link has leapt over is left out, since the node would spend a slot on noting each empty frame.

## Cost

A link takes `hold_s` more of shared memory. By the layout's arithmetic, a host of `full` with `hold_s = 5` goes from 31 to 41 GB, and `demo` from 2.2 to 3.1 GB of samples.

The layout of the hold areas has changed. A source that was built with 2f0afab would not have recognised it, and would silently have stopped saving claimed frames. So the rings' format has a new number too, and such a source is refused.
Samples that 2f0afab still holds for unsaved triggers must be saved by that release. Until then `pluck up` refuses, and leaves them alone.
