# An export of 88ce916 with `shares` could not be repeated

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to export and the monitor.

**How it showed.** The repeat failed with "it has a final live time that is not this run's".

**Cause.** The fix of bug 155 compared the whole live time, and 88ce916 lists every type that has a share.

**Fix.** Another history is told by the run's length alone.

**Test.** `test_an_earlier_export_with_shares_is_mended.py`.

**Cost.** None.
