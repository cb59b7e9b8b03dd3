# A dead readout machine's module is busy while it is waited for

Status: a limit, stated in the promises

**Found by** a model that wrote none of the code, checking recorded histories.

**How it showed.** With `buffer_s = 8` and `hold_s = 4`, a dead machine's module was asked for without a pause. 45 of 100 triggers were `busy`, though the changelog said that none would be.

**Cause.** Triggers that wait for a silent node count against its hold.

**Fix.** None is possible together with [44](044-triggers-beyond-a-silent-hold.md). For the length of the buffer the leader cannot tell a dead node from one that will come back, and that one cannot keep more than its hold. So the leader either refuses, or takes triggers whose samples may be lost. It refuses, in every layout, and the manual says so. The time is dead for `module`.

**Test.** `test_silent_readout_hold.py` shows the stated cost, and that `pluck exclude` ends it.

**Cost.** None.
