# With a standby down, a leader with a wrong MTU keeps the lead

Status: fixed

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** One standby was dead, and the leader's host dropped incoming packets of over 1,500 bytes for 15 s. The lead stayed, 6,400 decisions ended `too_late`, and the live time was 100%.

**Cause.** It is a gap in the fix of [901](901-a-leader-with-a-wrong-mtu-keeps-the-lead.md), which moves the lead from the node where two bad paths meet. With one trigger node dead, the other two cannot tell which end of their one path is at fault.

**Fix.** The leader need not move: its clients and the other nodes reach it with [small packets](../small-packets-on-a-narrow-path.md).

**Test.** `test_decisions_are_saved_although_the_leader_gets_no_large_packets`.

**Cost.** Decisions wait until their connection has timed out and the path was tried, which takes some seconds. With a buffer shorter than that, those of these seconds are still `too_late`.
