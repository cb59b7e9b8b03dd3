# An outside source's step back by one piece is believed as it catches up

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [342](342-one-piece-costs-a-second.md), which caused it.

**How it showed.** A source with pieces of 10 ms had lagged for 2.5 s, and its clock went 10 ms back as it gave its backlog. A record then had 6,000 samples of the wrong time, in 3 runs of 3.

**Cause.** A piece that follows at once gains its own length, which cancelled the step. So it did not look late, and the next piece passed for a return.

**Fix.** An outside source's step back by a piece or more must always be undone by skips. These are the same stamps at the same times as those of a piece that is given again with other values,
so no rule passes both, and the one that keeps no wrong sample was chosen.

**Test.** `TrueClock.AnOutsideSourcesStepBackByOnePieceIsNotBelievedAsItCatchesUp`.

**Cost.** That repeated piece costs a second again, which is listed.
