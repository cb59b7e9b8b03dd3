# Records are saved with all `storage_dirs` on one disk

Status: open

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** Ten records were `saved` and verified, under an alarm. None was left once that disk was lost.

**Cause.** `SharedDisk::judge` lets the nodes carry on when there is no other disk, and `check` only notes it.

**Fix.** None was tried, for lack of time. `up` and `check` should refuse the layout, and such nodes should take no packs.

**Test.** `test_storage_dirs_that_are_all_on_one_disk_are_a_fault` in `test_copies_on_odd_disks.py`, which is expected to fail.

**Cost.** None so far.
