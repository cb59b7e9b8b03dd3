# One cut between monitor and leader raised critical alarms

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor.

**How it showed.** All triggers were saved, but the page had `no_leader` and 100% dead time, and `status` on every host had `busy`.

**Cause.** "I heard no leader" counted as "there is none".

**Fix.** If a trigger node is silent and a standby is ready, the leader is only unheard: that raises `node_silent`, the time is left out of the dead time, and the rates come from the standby. A standby is also ready for a moment after its leader has died, so the poll that first sees a new epoch counts as dead.

**Test.** `test_true_alarms.py::test_a_monitor_that_is_cut_from_the_leader_raises_no_critical_alarm`, and `TrendsTest.ALeaderThatOnlyTheMonitorMissesIsNoDeadTime`.

**Cost.** `dead_ratio` in the overview may be null, and `monitor_recent_dead_ratio` absent.
