# While the end of the log is unknown, no stopped run can be exported

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After a crash two disks were lost, and the start raised `log_end_unknown`. `export` of a stopped run to a new
folder wrote no file: "the export in new cannot be resumed: it has the run's final live time, and the log may have lost a part of
that", and advised another folder. An open run was exported, and 2fe2898 exports both.

**Cause.** A new manifest has the run's final live time and a `read_at` without a place, so `goes_on_from` takes it for another
history's. `check_livetime_is_no_worse` (`export/export.cpp:125`) then refuses every head without a place.

**Fix.** A manifest whose final live time is the log's own loses nothing when it is replaced, so only one that differs is refused.
Skipping the check for a new manifest alone would have left the repeat of that export refused.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** None.
