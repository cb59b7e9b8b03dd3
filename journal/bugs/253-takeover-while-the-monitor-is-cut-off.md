# A takeover while the monitor is cut off counts the whole cut as dead

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the monitor.

**How it showed.** The monitor was cut off for 14 s, and the leader was replaced in the first second. After the healing the critical alarm `busy` said that no trigger could be accepted for 80% of the last 10 s.

**Cause.** The fix of [174](174-cut-off-monitor-raises-busy.md) counts all polls without an answer as dead if the epoch has changed.

**Fix.** A leader's status says when nobody led before it. The monitor counts that stretch as dead, and leaves the rest as not known.

**Test.** `test_a_takeover_while_the_monitor_is_cut_off.py`, and `OfTimeWithoutAnyAnswerANewLeadersOutageIsDead`.

**Cost.** Of several takeovers in one cut only the last counts, and the others' time is shown as not known. `pluck livetime` has them all.
