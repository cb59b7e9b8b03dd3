# Two retirements at once stop all saving

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Of four storage nodes one was dead. Two others were retired by two commands at the same time, and both
succeeded. One node was then at work, so no trigger was accepted or saved until `reinstate`. One after the other, the second is
refused.

**Cause.** Only the command checks that the nodes which stay are at work (`check_can_spare`, `launch/retirement.cpp:50`), by a
status that takes 0.75 s beside a dead node. The leader checks only their number (`trigger/run_control.cpp:384`).

**Fix.** The command names the retired nodes that it saw, and the leader refuses it if those have changed. A retirement that frees
a cold start names none, since there is no leader to ask and the start may wait for several.

**Test.** `test_two_retirements_at_once_leave_two_nodes.py`.

**Cost.** A field in `SetRetired`, in version 3. Of two harmless retirements at the same moment, one may have to be repeated.
