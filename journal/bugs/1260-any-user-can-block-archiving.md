# Any user can keep `pluck archive` waiting

Status: fixed

**Found by** a model that wrote none of the code, by reading. The test then showed it.

**How it showed.** A user with no rights took a lock on a run's folder in the archive. `pluck archive` waited for as long as that lasted.

**Cause.** `RunLock` locked the run's folder, and `flock` needs only the right to read.

**Fix.** It locks a file beside that folder, which only the archive's writers can open, and deletes it afterwards.

**Cost.** A command that is killed leaves the empty file until the next. A command of release 2f0afab does not wait for a later one's.

**Test.** `test_another_user_cannot_keep_a_run_from_being_archived` in `test_outsiders_cannot_stop_a_cluster.py`.
