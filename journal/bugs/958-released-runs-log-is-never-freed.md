# The log is freed only from its start, and never by `release`

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** On storage nodes of 8 MB, runs of small triggers were exported and released in turn. The ninth was refused altogether, since the log filled the disks. And the log of archived runs stayed behind one run that was not archived.

**Likely cause.** A release deletes only packs, and a page is freed only with all pages before it.

**Fix.** Not tried yet.

**Test.** `test_a_released_run_gives_back_its_room_also_if_that_is_mostly_log` and `test_an_archived_runs_log_is_freed_behind_a_run_that_stays` in `test_room_can_be_won_back.py` are expected to fail.
