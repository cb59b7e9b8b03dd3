# A running cluster's folder is moved to another filesystem

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of [390](390-a-folder-that-moves-under-running-nodes.md).

**Cause.** Such a move is a copy and a deletion. The nodes take their folders for wiped, and fill new ones at the old path. A start in the new place knows nothing of the records that were saved after the copy.

The same follows if `cluster.dir` and storage folders beside it are each moved, since the folder that has them both stays in place.

**Fix.** The rule of 390 asked how a folder had gone, and knew one way. The new one does not ask. A node's folder and the place of its bookmark are witnesses for each other, so its disk counts as out while neither is the one that it first saw.
No descriptor is held any more. The bookmark itself is replaced at each write, so `in-force`, which lies beside it, stands for it.

**What stays.** A move to another filesystem deletes what was saved after its copy was taken. The next start tells of that since [932](932-a-move-loses-records-unseen.md).

**Test.** `test_copied_folders.py::test_nothing_is_saved_at_the_path_that_the_folders_have_left`, and `move_guard_test.cpp`.
