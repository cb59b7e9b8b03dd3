# A monitor that is cut off together with a standby raises a false `busy`

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to export and the monitor.

**How it showed.** The monitor shared a host with a standby, as the manual's layout has it. After a cut of that host, with the same leader throughout, `status` had a critical `busy`.

**Cause.** The fix of bug 174 took only polls that no trigger node answered for unknown, and the standby on the same host still answered.

**Fix.** So are polls that only one trigger node answers, unless it leads or sees a leader.

**Test.** `test_a_monitor_cut_off_with_a_standby_reports_no_dead_time.py`.

**Cost.** With two trigger nodes down, time without a leader counts only afterwards.
