# New folders hide the first volumes of the last run

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** `pluck down` leaves a run's last volume waiting. With other `dirs` it went to the new folders, and readers then called the earlier volumes missing. Retries of their decisions ended in `unknown`. No bytes were lost.

**Cause.** The log kept one pair of folders for each run, and each archived volume replaced it.

**Fix.** A run is noted in every pair that got a volume, and readers try them all. Only a new pair that `pluck archive` has found to hold the whole run replaces the others. `verify` asks for two copies of each volume, and no longer for one in each folder.

**Test.** `test_archive_changes.py::test_a_run_is_read_from_old_and_new_folders_and_at_their_new_paths`. Also `archive_places_test.cpp`.

**What is left.** The log does not say which pair has which volume, so one that lacks a copy is named as missing from every folder without it.
