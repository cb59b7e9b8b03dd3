# A start that puts an edit off runs in the emptied storage folders, and saved records vanish

Status: fixed

**Found by** a model that wrote none of the code, testing starts and edits.

**How it showed.** The file got new storage folders and another `buffer_s`, and the folders were moved. The servers' start kept the old configuration, because a readout host
ran on or was silent, or the run was not paused. `up` exited with 0, the nodes ran in new empty folders, and `log_end_unknown` advised a salvage (9 of 9). A record that was saved
after the salvage was gone once the next `down` and `up` took the file, with no alarm (6 of 6).

**Cause.** `check_for_stranded_data` compared the kept configuration with itself. Nothing looked at the folders that the file names.

**Fix.** A host refuses to start, or to change to another configuration than the file's, if the file gives one of its storage nodes another folder and that has data. A copy counts
as a move does, since it would be stale when the edit is taken. With a copy of the configuration in force, as after a crash, `up` refuses only if the old folder is empty; that case was not run.
A host that cannot go back to the last configuration now logs why.

Comparing the ages of two folders that both have data was rejected without a trial: a restored backup is rightly the older one. So a copy that the operator
makes before the node last ran is still taken for a restore.

**Test.** `test_moved_folders_wait_with_their_edit.py`. Both cases fail without the fix. The tester's three cases and its control pass.

**Cost.** Such a host stays down until the others have had a plain `down`, or the data is in the old folder alone.
