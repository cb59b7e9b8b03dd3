# After a step back, records of times that were never used are incomplete

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [32](032-same-window-differs.md), which caused it.

**How it showed.** After a record, `down` and `up`, all clocks were set back by an hour. Of 702 decisions that came 300 ms after their windows, 699 got a record with a
`link_gap` of one sample, and `explain` did not name the clock. No link had used those times.

**Cause.** While an old recorded time lay between the clock and the rings' beginning, every Keep had all recorded times in between counted as repeated
(`readout/reuse_mark.cpp`). Those soon included the records that these rings had just given, each with the second before it.

**Fix.** They are counted once for each step, and the rings' beginning is then moved back to cover them. By reasoning, that misses a record from earlier rings which is
still unsaved at the step.

**Test.** `test_two_passes.py::test_a_step_back_after_down_and_up_marks_no_unused_times`. The simulator was not taught this.

**Cost.** None.
