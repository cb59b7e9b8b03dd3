# A changed clock offset moves the dates of earlier runs

Status: open

**Found by** the author of the fix of [1209](1209-utc-times-ignore-the-clock-offset.md), of which it is the rest.

**How it shows.** After `clock_offset_s` has been changed, the cluster shows and finds the dates of earlier runs and of the history with the new offset. An archive is right for a run that is named.
Its list of runs and its searches across runs use the latest run's offset. Times in nanoseconds are not affected.

**Cause.** A run's settings do not have the offset. It is only in the text of the configuration, whose page may have been freed.

**Narrowed.** A log of format 6 lists each change of the offset with its first run. `RunSettings` could not take it, since a page's entries keep the encoding of version 5. A query keeps which of its times were dates, and a scan converts them for its run. A search across runs rules out by the widest of their offsets. An archive takes each run's offset from its manifest.
A run has one offset, so a start with another ends a kept run.

**What remains.** The history's entries still move. They name no run, they are read while no leader answers, and release 972fa891 must be able to read their files, so they cannot gain a field. Choosing the offset by an entry's time was rejected: once an offset has been lowered, the same times come twice.
The runs of a log of format 5 all get the first offset that is logged, or the one in force.

**Test.** `test_a_run_keeps_its_dates_when_the_offset_is_changed` in `test_dates_are_utc.py`, which was expected to fail.
