# A folder's latest run is one that has no volume yet

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** While a run's first volume was being written, `list --archive` without `--run` failed, although earlier runs were whole.

**Cause.** Any folder of a run counted, so that a run whose volumes are missing is not passed over in silence.

**Fix.** A run does not count while its folder has nothing but attempts at its first volume.

**Test.** `test_archive_changes.py::test_volumes_that_come_and_go_under_readers_mislead_none`.

**What is left.** An empty folder still counts, since the volumes may be on tape. It is also empty between two failed attempts.
