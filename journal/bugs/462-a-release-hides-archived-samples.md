# A release hides the samples that were archived before

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** A run was released when half of its volumes were archived. `get --archive` and `export --archive` said that its samples were only in its exports, and `verify --archive` checked none.

**Cause.** The newest manifest's `has_samples` was taken for the whole run.

**Fix.** It counts for its own volume. Readers of a folder give the samples that are there, and name the release as the reason for the others. `verify` checks the former, and does not miss the latter.

**Test.** `test_archive_changes.py::test_a_release_hides_no_samples_that_were_archived_before`.

**What is left.** Through the cluster a released run's samples are still refused. The message now points to `--archive`.

**The advice that led to it.** The alarm of full disks advised a release even when the cause was a missing folder of the archive. With `[archive]` it now points to the archive's alarms. `test_archivers.py::test_a_bare_mount_point_is_not_used_and_ends_in_busy_until_the_disk_is_back` checks that the status never speaks of a release.
