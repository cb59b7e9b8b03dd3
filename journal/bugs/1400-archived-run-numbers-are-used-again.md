# After a restore on new hosts, the numbers of archived runs are used again

Status: open

**Found by** a model that wrote none of the code, settling where the manual contradicts itself. The changelog of 2f0afab says that run numbers no longer repeat after a restore.

**How it showed.** A backup was made after run 1, and run 2 was taken and archived. The backup was restored with no bookmark and no note, as on new hosts, and with the same archive folders.
The cluster started unasked, and the next run was run 2. The folders kept both runs whole, and `list --archive --run 2` then refused to choose without `--origin`.
With one old host's note in place, the start waited for a salvage, and the next run was 1002.

**Cause.** Only storage folders, bookmarks and notes are witnesses (T11). The archive's manifests name the cluster, the run and a committed page too, but no start reads them.
Without an archive and without a note, nothing can tell a restore from a move to new hosts.

**Fix.** Not tried, since it is not small. A start would have to read the folders, where S10 now keeps it free of them, and decide what a hanging or absent one means.
Skipping the numbers at `run start` has the same question, and would not cover a run that was open in the backup.

**Test.** `test_the_archive_keeps_a_run_number_from_being_used_again` is expected to fail. The other test in its file shows that a note is enough.
