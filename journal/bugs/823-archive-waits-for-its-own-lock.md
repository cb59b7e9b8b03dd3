# One folder's run is a link to the other's

Status: open

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** `verify` passed one copy as two, and `pluck archive` waited for ever for its own lock.

**Cause.** Only the two archive folders were compared, and not the runs' folders in them.

**Fixed in part.** `pluck archive` now refuses two run folders that are one. `verify` does not look yet.

**Tests.** `test_archive_refuses_two_run_folders_that_are_one`, and `test_verify_takes_two_run_folders_that_are_one_for_one_copy`, which is expected to fail.
