# A complete record spliced samples from both sides of a step back

Status: fixed

**Found by** a model that wrote none of the code, trying the known issues.

**How it showed.** After a step back of 8 s, a complete record had 50 samples from 8 s before and 50 present ones.

**Cause.** A timestamp is a sample's only name. The planner shared what it had fetched under a name that the link had since used again. Reading showed a second way: the second pass went on right where the first had ended, so a window across that place was complete too.

**Fix.** A readout node counts each fall of its reuse mark, half a second before it, and the leader forgets what it could share when the count changes. Forgetting at the step would not do, since waiting triggers fetch the first pass after it, and a new leader has not seen it. To share nothing until the old time has passed would store overlapping windows many times over, perhaps for hours.

A ring's writer closes its stretch of timestamps when the link goes back, and writes nothing that adjoins an earlier stretch.

**Test.** `test_two_passes.py`, for both ways, and `ClockStep.ALinkThatFollowsAShortStepLeavesAGapBetweenThePasses`.

**Cost.** Reasoned: up to a frame at each seam, and one more fetch of open windows for each fall of a mark. `Kept` has a new field.
