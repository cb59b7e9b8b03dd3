# The alarm advised a release when the log had filled the disks

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known limits.

**How it showed.** With a quota of 4 MB and every run released, all triggers were `busy`. The alarm said to release a run.

**Cause.** The log is never deleted, and the alarm had one piece of advice for every shortage.

**Fix.** When the log is larger than the node's packs and than its reserve, the alarm gives both sizes, and says to raise the quota or enlarge the disk. The cluster then goes on with all of its records. That left the log growing for ever.
The archive now [frees it](../freeing-the-log.md), that of released runs too, and the alarm says so first.

**Test.** `test_room_for_the_log.py::test_a_log_that_fills_the_quota_names_two_remedies_and_goes_on_with_either`.

**Cost.** None.
