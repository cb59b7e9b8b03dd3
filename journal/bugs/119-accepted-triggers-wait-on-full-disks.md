# Accepted triggers wait on some disks that another program has filled

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Root filled ext4 disks, with their reserve for root, under a cluster that ran as another user. None of 20
accepted triggers was saved in the client's 20 s. It was the same on ext4 without `fallocate`, which stood in for ZFS.

**Cause.** The ballast frees its blocks in order that a segment can take them. Freed blocks first refill root's reserve. Without
`fallocate` nothing is set aside.

**Fix.** None was tried. Segments would have to be written into the ballast's own blocks, as its small spare files already are.
That cannot work on a filesystem that copies on write. That one hung read takes a whole node out was not looked at.

**Test.** `tests/cluster/test_reserved_blocks.py`, expected to fail.

**Cost.** None.
