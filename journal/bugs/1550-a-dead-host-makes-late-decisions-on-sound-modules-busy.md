# A dead host makes late decisions on sound modules busy

Status: fixed

**Found by** a model that wrote none of the code, by reading.

**How it showed.** Triggers whose decisions were late by differing times, and which waited for a dead host, counted towards [the bound on scattered windows](../the-cost-of-claims.md) for 2 to 4 s each. Once they filled it, every late decision was `busy`, whatever its modules.

**Fix.** Triggers with a stalled module have a second bound of the same size, and move between the two when a module stalls or comes back. A module is stalled if it is out, or has told nothing of the last 0.4 s, so this does not wait until its node counts as silent.
`OneBatch.OfLateDecisionsOnADeadHostLeavesRoomForThoseOnOthers` fails without it.

Not counting them at all was rejected: their windows are also claimed on the sound nodes of their modules, which is the work that the bound is for. A bound for each set of nodes was too, since triggers that span sets would fill the sound ones.
