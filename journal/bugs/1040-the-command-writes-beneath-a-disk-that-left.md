# `pluck archive` wrote beneath a disk that had left

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One folder's disk was detached while the command read the log. It exited with 0 and freed the run, and that disk had 0 of 2,000 records.

**Cause.** The command looked at the marks only at its start. An archiver looked again at the end, by when the disk may be back.

**Fix.** A volume gets its name, and counts, only if its verified files show unchanged between two looks at both marks.

**Test.** `test_what_is_written_beneath_a_disk_that_has_left_frees_nothing`.

**Cost.** Four small reads for each check of a volume.
