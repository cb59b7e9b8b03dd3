# Accepted triggers wait on full disks that cannot allocate in advance

Status: a limit, stated in the promises

**Found by** a model that wrote none of the code, testing the operator's tools, as a part of [119](119-accepted-triggers-wait-on-full-disks.md).

**How it showed.** Another program filled ext4 disks without `fallocate`, which stood in for ZFS. None of 20 accepted triggers was saved in 20 s. They
keep their samples, and are saved once there is room.

**Cause.** Nothing is set aside on such a filesystem.

**Fix.** None. On a filesystem that copies on write, no file can own the blocks of a later write: to write into the ballast takes new blocks, and its old ones come free
only afterwards, for anybody, or never if a snapshot has them. So the fix of 119 cannot work there. Only the filesystem's own reservation can, such as
`zfs set reservation=` on a dataset that Pluck has to itself. That is reasoned, since ZFS was not at hand.

Where blocks are overwritten in place, as in the test, the ballast could be written with zeros. But a trigger is accepted only once its room is allocated, which may take 0.3 s,
and a record of 6 GB needs up to 9 GB on each node. It would lose its samples or be refused on empty disks, so that was not built.

**Test.** `test_reserved_blocks.py` shows that the triggers are saved whole once there is room.

**Cost.** None.
