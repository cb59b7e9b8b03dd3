# Incomplete records of a rolled run raised no alarm

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor.

**How it showed.** 20 triggers that were unsaved at a roll were saved with gaps, and no alarm or metric showed it.

**Cause.** The trend was the rise of the latest run's count.

**Fix.** The leader counts the incomplete records of all runs, and the trend, which is also `monitor_recent_incomplete_records`, follows that. `records_incomplete_total` stays the latest run's, as its description says.

**Test.** `test_true_alarms.py::test_gaps_in_the_records_of_a_rolled_run_raise_the_alarm`.

**Cost.** A field of version 3 in the leader's status.
