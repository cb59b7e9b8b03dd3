# An outage whose length is in dispute passes for measured

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [362](362-a-late-write-shortens-the-run.md).

**How it showed.** With the readout nodes silent at a takeover, or a step of the clocks, a late write still made the run 2.1 s short, in 12 of 20 rolls. With silent readout nodes, a new leader whose clock was 3 s ahead made it
1.0 s long, in 4 of 4. No notice was given. Release 2fe2898 does the same beside silent readout nodes.

**Cause.** With only one clock to go by, the outage is cut to what the new leader has watched, plus 1 s. That counted as measured.

**Fix.** If the cut is 0.1 s or more, the outage counts as not measured, and `livetime` says that the length is not certain. Nothing tells the true length. It leaves [366](366-a-new-leaders-clock-changes-the-length.md).

**Test.** `RunClock.OneClockAloneDoesNotShowThatAReadingWasLate`.

**Cost.** None is known.
