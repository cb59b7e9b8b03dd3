# `pluck archive` leaves a run's rest to archivers that do not exist

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** `[archive]` was removed while the last run had a volume waiting. `pluck archive` exited with 0, and said that the rest was left to the archivers. No later run's log could be freed.

**Cause.** Only the leader knew that this needs the archive to be on, and the command did not ask it about a run that was under way.

**Fix.** The command applies the leader's rule. It still mends what is archived, and then exits with 1 and says to put `[archive]` back.

**Test.** `test_archive_changes.py::test_a_run_is_read_from_old_and_new_folders_and_at_their_new_paths`.

**What is left.** The command cannot finish such a run itself.
