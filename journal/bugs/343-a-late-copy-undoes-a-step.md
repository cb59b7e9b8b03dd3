# A late copy or a straggler undoes a step back, and wrong samples are kept

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [332](332-end-of-a-delay-passes-for-a-return.md).

**How it showed.** A link's clock went 10 ms back, an older delay ended, and the path also brought late copies or one straggler. A record then had 3,000 samples of the wrong time, in 5 runs of 5.
With a copy of every packet there had been a gap instead, probably through the false contest that [331](331-copies-pass-for-a-second-board.md) removed.

**Cause.** The step, and the skips that undo it, were measured from the packet before. After a late one the step seemed none, and the next packet seemed to skip.

**Fix.** Both are measured from the furthest packet: of those trusted before the step, and of those since.

**Test.** `DelayedLink.NoLateCopyUndoesAStepBack`. The finder's cases passed on real processes.

**Cost.** It caused [346](346-brief-leap-in-a-stall.md). In the finder's trial of half of this change, 19 of 6,253 random stories lost over 50 ms more, which is listed. Reasoned: a copy that lags by less than the step still counts as a skip.
