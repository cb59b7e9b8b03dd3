# Folders of an abandoned history passed the bookmarks

Status: fixed

**Found by** a model that wrote none of the code, following other testers' leads.

**How it showed.** After a restore, two more runs and a crash, every folder was replaced by a backup of the abandoned history.
`up` succeeded with no alarm, and 40 saved records had vanished or changed.

**Cause.** The search dropped every bookmark that disagreed with the newest page. It took the bookmarks for the abandoned side,
also when the folders were.

**Fix.** Such a bookmark now makes the end of the log unknown, unless `down` ended its history and all folders were replaced. It
is dropped only if another bookmark has followed the folders' history beyond the fork, and its own folder has not. That is the
node which missed a restore or a salvage, or was refused. Folders of another cluster are treated alike.

**Test.** `test_folders_of_an_abandoned_history_do_not_pass_after_a_crash` in `tests/cluster/test_restores.py`, and the
simulator's `FoldersOfAnAbandonedHistoryAreNoRestoreWithoutADown`.

**Cost.** Reasoned: a power cut in the first milliseconds after a restore or a salvage, before the bookmarks have moved, asks for
`salvage`.
