# A rebooted host promises lost samples before its links start

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of [112](112-numbered-but-not-accepted.md).

**How it showed.** A readout host lost its memory, and a decision came while it was down. Its readout node was back before its links' first samples. The client heard `accepted`, and the record then listed the whole window as `overwritten`.

**Cause.** `GoneFrames` looked only at frames that a link had gone past. One that has not started has gone past none, so the node named nothing, and acknowledged the claim.

**Fix.** Until a link has started, all claimed frames before `lost_before` count as gone. If the link brings some of them after all, `accepted` only comes with `saved`.

**Test.** `GoneFramesTest.IncludeThoseOfEarlierRingsBeforeTheLinksHaveStarted`. The simulator had missed it, since it excuses any gap from before a loss of memory.
