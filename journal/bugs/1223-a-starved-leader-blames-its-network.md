# A starved leader blames its network

Status: fixed

**Found by** the simulator, once other changes had moved its timing.

**How it showed.** All three trigger nodes were equally starved. After 14 s the leader handed over, saying that the network kept holding it up.

**Cause.** A probe's round trip included the time for which the answer waited for the leader itself, unless that was over 40 ms. The leader's sum reached 0.79 s, and the standby's 0.08 s.
The likely reason for that difference is that a leader has more to do.

**Fix.** A round trip counts only up to the time at which this node's own next round was due.

**Test.** `Scenario.TheLeadStaysWhenAllThreeMachinesAreSlow` failed on its fourth seed. The sums were not measured again after the fix.

**Cost.** A leader that is both starved and behind a bad path sees up to 40 ms less of each delay.
