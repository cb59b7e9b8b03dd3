# A repeated export drops a record for good, and calls itself whole

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** Trigger 2 of an open run was unsaved, and the page that accepted it could not be read. `export` wrote
records 1 and 3 and named 2 as lost. The page came back, and the export was repeated while trigger 2 still waited. It wrote
the file again with records 1 and 3 and no loss. After the trigger was saved and the run stopped, a repeat said
`"finished":true` and exited with 0, without record 2. `release` refuses that copy, and no repeat mends it.

**Cause.** `has_regained` (`export/file_tasks.cpp:176`) takes a loss that is no longer reported for a record that is back,
but its scans skip unsaved triggers. A file with no losses is never looked at again.

**Fix.** A file that is written lists each unsaved trigger of its range among its lost records, so a later repeat looks for it again. That also covers a page
which returns between the cutting of a file and its writing.

**Test.** `test_a_repeated_export_waits_for_a_regained_trigger.py`.

**Cost.** Each repeat writes that file again until the trigger is saved.
