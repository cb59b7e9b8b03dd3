# A new leader calls a second pass complete

Status: open

**Found by** a model that wrote none of the code, testing the fix of [500](500-step-before-first-keep.md).

**How it showed.** A readout host rebooted with its clock set back, and the lead changed meanwhile. A trigger that was accepted before got a complete record, in which one module's samples were taken 3.1 s after the window.
Likewise an incomplete record had the first pass, and a later, complete one the second.

**Likely cause,** by reading. The times that a node has passed or delivered are only in the memory of `PassWatch`. A new leader knows only those of complete and interim records. The log's state needs them too.

**Test.** `TwoPasses.ANewLeaderKnowsWhatTheOldRingsHadPassed` is expected to fail.
