# An outside source that went back for good had its two passes joined

Status: fixed

**Found by** a model that wrote none of the code, reading the fixes to links.

**How it showed.** In a unit test, an outside source was stepped back by 1.5 s and stayed there. Once it had passed the times that it had used, its samples followed those from before the step with no gap, so one complete record could have had both.

**Cause.** The piece that ended the probation still contradicted the ring, and `SourceWatch::judge` answered only that. The new time never broke the stream.

**Fix.** A new time is told to the writer first, which breaks the stream and drops the samples that it has passed.

**Test.** `TrueClock.AnOutsideSourceThatGoesBackForGoodLeavesAGapBetweenItsPasses`.

**Cost.** One frame at the seam. A source must be built again to get the fix.
