# A running cluster's folder is moved to another filesystem

Status: open

**Found by** a model that wrote none of the code, reading the fix of [390](390-a-folder-that-moves-under-running-nodes.md). It has not been run.

**Cause.** Such a move is a copy and a deletion. The nodes take their folders for wiped, and fill new ones at the old path. A start in the new place knows nothing of the records that were saved after the copy.

The same follows if `cluster.dir` and storage folders beside it are each moved, since the folder that has them both stays in place.

**Fix.** Not tried. A node could take nothing once the folder with its bookmark has been deleted.

**Test.** None yet.
