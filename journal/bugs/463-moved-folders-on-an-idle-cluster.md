# Readers use the old paths of folders that have moved

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** Both folders got new paths, and `dirs` was changed to match. `check` passed, but readers failed on the old paths until the next volume was archived.

**Cause.** The paths for readers were renewed only with the note of a volume.

**Fix.** The leader renews them when it takes the folders' marks.

**Test.** `test_archive_changes.py::test_a_run_is_read_from_old_and_new_folders_and_at_their_new_paths`.
