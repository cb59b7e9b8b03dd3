# The documented limit on a file's size stops the archive

Status: open

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** Under `ulimit -f` of 260 MiB, which `up` and `check` accept, a volume of 300 MB was never archived.

**Likely cause.** `launch/limits.cpp` counts no files for an archiver, whose files grow to 4 GB.

**Fix.** Not tried yet.

**Test.** `test_a_large_volume_is_archived_under_a_file_size_limit_that_up_accepts` in `test_nodes_work_under_the_limits_that_they_accept.py` is expected to fail.
