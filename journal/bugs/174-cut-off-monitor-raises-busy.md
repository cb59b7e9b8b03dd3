# A monitor that was cut off raises a false critical `busy`

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and the monitor.

**How it showed.** The monitor's host was cut off for 6 s under load. Every trigger was saved within 51 ms, and
`livetime` had no dead time. For 10 s after the healing `status` on another host had the critical alarm "no trigger
could be accepted for 60% of the last 10 s". A cut from the leader's host alone raises none (bug 88).

**Cause.** `is_leader_unheard` needs a ready standby, so with no trigger node in reach `Trends::take_step`
(`monitor/trends.cpp:120`) counts each poll as dead. Nothing takes that back when the same epoch is seen again.

**Fix.** Polls that no trigger node answers count as not known. They become dead time afterwards, unless the same leader turns out to be in office.

**Test.** `test_a_monitor_that_was_cut_off_reports_no_dead_time.py`, and `TimeWithoutAnyAnswerIsDeadOnlyIfTheLeaderHasChanged`.

**Cost.** While all three trigger nodes are down, the dead time is shown as not known. `no_leader` still fires.
