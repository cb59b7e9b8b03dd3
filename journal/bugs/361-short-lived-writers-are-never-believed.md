# After a step back, writers that each last under a second are never believed

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [354](354-a-restart-forgets-a-step-back.md), which caused it.

**How it showed.** One piece was stamped 60 ms back, and the outside source was then replaced every 0.5 s. All of the next 6.9 s were lost, and listed, in 3 runs of 3.

**Cause.** Every new process found the kept bit, and only a second within one process cleared it.

**Fix.** The process that heeds the bit clears it.

**Test.** `DelayedLink.ShortLivedProcessesAreBelievedAfterAStepBack`.

**Cost.** Reasoned: two restarts within one step bring 354 back.
