# After a restore on new hosts, the numbers of archived runs are used again

Status: fixed

**Found by** a model that wrote none of the code, settling where the manual contradicts itself. The changelog of 2f0afab says that run numbers no longer repeat after a restore.

**How it showed.** A backup was made after run 1, and run 2 was taken and archived. The backup was restored with no bookmark and no note, as on new hosts, and with the same archive folders.
The cluster started unasked, and the next run was run 2. The folders kept both runs whole, and `list --archive --run 2` then refused to choose without `--origin`.
With one old host's note in place, the start waited for a salvage, and the next run was 1002.

**Cause.** Only storage folders, bookmarks and notes are witnesses (T11). The archive's manifests name the cluster, the run and a committed page too, but no start reads them.
Without an archive and without a note, nothing can tell a restore from a move to new hosts.

**Fix.** A volume's last page is a committed place, and has all that a note has. So a host that has a stamped storage folder and no note takes its note from the cluster's newest volume, before any of its nodes answers for that. From there on it is the case of an old host's note: the start waits for a salvage, which also ends a run that was open in the backup. A move to new hosts needs none, since the log then has that page.
No other start reads the folders. One that hangs costs each node of such a host 4 s, and one that is absent is passed over with a warning.

Two other ways were rejected. A bookmark would have been simpler, since the storage node reads that itself, but having one excuses a folder from a check. And the archivers could tell the leader, but a run may start before they do.

**What remains.** If no host sees either folder at that start, or the later runs have all gone to tape, nothing can tell.

**Tests.** `test_the_archive_keeps_a_run_number_from_being_used_again`, which was expected to fail and now salvages as the test with a note does, and `test_a_move_to_new_hosts_needs_no_operator`.
