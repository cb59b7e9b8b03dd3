# Two retirements that wait for a leader stop all saving

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** Of four storage nodes one was dead, and the trigger nodes were restarting. Two others were retired by two
commands. Both waited for a leader and then succeeded, so one node was at work and nothing could be saved. Under a leader the
second is refused. The commands need only overlap within their wait of 30 s.

**Cause.** Without a leader `retire_storage` (`launch/retirement.cpp:108`) names no retired nodes, so the check of bug 177
(`trigger/run_control.cpp:390`) is skipped, and `check_can_spare` is not repeated.

**Fix.** For a node that answers, the command takes the status again once there is a leader, repeats its check, and names the retired nodes that it saw.

**Test.** `test_two_retirements_without_a_leader_leave_two_nodes.py`.

**Cost.** One more status poll for such a command.
