# The documented limit on a file's size stops the archive

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** Under `ulimit -f` of 260 MiB, which `up` and `check` accept, a volume of 300 MB was never archived.

**Cause.** `launch/limits.cpp` counts no files for an archiver, whose files grow to 4 GB.

**Fix.** A host with an archiver needs files of 4 GB, and `up` and `check` refuse a lower limit and name it. Cutting files at the limit was not chosen, since a volume's index cannot be cut.

**Cost.** A cluster with `[archive]` and small volumes no longer starts under such a limit.

**Test.** `test_a_large_volume_is_archived_under_a_file_size_limit_that_up_accepts` in `test_nodes_work_under_the_limits_that_they_accept.py`.
