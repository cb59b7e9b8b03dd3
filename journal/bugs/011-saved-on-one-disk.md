# Records are saved with all `storage_dirs` on one disk

Status: fixed

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** Ten records were `saved` and verified, under an alarm. None was left once that disk was lost.

**Cause.** `SharedDisk::judge` lets the nodes carry on when there is no other disk, and `check` only notes it.

**Fix.** `up` refuses that layout and `check` calls it a fault. Nodes that find no other disk no longer all carry on: only the first takes blobs,
so nothing is saved. That also covers two nodes on one disk whose only other disk has gone.

**Test.** `test_storage_dirs_that_are_all_on_one_disk_are_refused` and `test_nothing_is_saved_on_the_one_disk_that_is_left` in `test_mounts.py`.
They replace a test that required such a cluster to save.

**Cost.** Such a cluster of an earlier release must get its disks, or list one folder, before it starts. With one disk left, saving waits.
