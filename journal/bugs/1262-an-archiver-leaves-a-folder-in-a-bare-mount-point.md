# An archiver leaves a folder in a bare mount point

Status: fixed

**Found by** a test that failed twice in three runs on a busy machine.

**How it showed.** An archive disk left just as an archiver began a volume. The bare mount point then had an empty folder for the run, made 4 ms later. No data was harmed.

**Cause.** The task looked at the marks, read the log, and only then made its folders.

**Fix.** It looks again once it has made them, and removes those that are empty and beside no mark. Another look before making them would only have narrowed the race.

**Cost.** Two more reads of a mark for each volume.

**Test.** `test_a_bare_mount_point_is_not_used_and_ends_in_busy_until_the_disk_is_back` in `test_archivers.py`, which meets the race by chance. No test forces it.
