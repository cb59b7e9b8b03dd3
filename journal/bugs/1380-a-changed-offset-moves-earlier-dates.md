# A changed clock offset moves the dates of earlier runs

Status: open

**Found by** the author of the fix of [1209](1209-utc-times-ignore-the-clock-offset.md), of which it is the rest.

**How it shows.** After `clock_offset_s` has been changed, the cluster shows and finds the dates of earlier runs and of the history with the new offset. An archive is right for a run that is named.
Its list of runs and its searches across runs use the latest run's offset. Times in nanoseconds are not affected.

**Cause.** A run's settings do not have the offset. It is only in the text of the configuration, whose page may have been freed.

**Fix.** Not tried. The offset would go into `RunSettings` and the history's entries, and a query would keep its dates as dates until it meets each run.

**Test.** `test_a_run_keeps_its_dates_when_the_offset_is_changed` in `test_dates_are_utc.py` is expected to fail.
