# One folder's run is a link to the other's

Status: fixed

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** `verify` passed one copy as two, and `pluck archive` waited for ever for its own lock.

**Cause.** Only the two archive folders were compared, and not the runs' folders in them.

**Fix.** `pluck archive` refuses two run folders that are one. `verify` fails if the two copies of any file are one, so it finds a link at any level.

**Tests.** `test_archive_refuses_two_run_folders_that_are_one` and `test_verify_takes_two_run_folders_that_are_one_for_one_copy`.

**Cost.** One `stat` for each file that `verify` reads.
