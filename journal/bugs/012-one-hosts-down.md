# One host's `down` switched the bookmarks off

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** A host with only a builder went `down --keep-run` and `up`. Later everything crashed, and the folders came back
old. A leader started with no alarm, 20 of 30 saved records were gone, and their numbers were used again.

**Cause.** Every host's `down` marks a clean end. The log takes the mark back, but a bookmark kept `saw_down` for the rest of the
run, and any one such bookmark made old or empty folders pass for a restore.

**Fix.** `saw_down` lapses once an open run has gone on for 10 s. It counts only in a bookmark that is as far as any, so not on a
host that stayed down while the others worked. And it counts only if that node's host was itself stopped by `down`, which covers a
stopped run and a crash within the 10 s. The lapse alone would have left those three cases.

**Test.** `test_one_hosts_down_does_not_excuse_old_folders_after_a_crash` in `tests/cluster/test_witnesses.py`, and the
simulator's `OldFoldersAreNoRestoreIfTheRunWentOnAfterADown`.

**Cost.** Reasoned: a restore after `down` on only some hosts may ask for `salvage`. The manual has always said every host.
