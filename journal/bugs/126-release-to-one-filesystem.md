# `release` accepted two copies on one filesystem, or in memory

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With a mount that a later one hid, two copies on one filesystem released the run. So did two copies on tmpfs,
if one of three storage folders was on tmpfs.

**Cause.** The mount table took the deepest line for a path, hidden or not. The rule on memory was dropped if any storage folder
was in memory.

**Fix.** The table follows each mount's parent from the root, as the kernel does. Files with one device number are refused
whatever the table says, which also covers a chroot whose root it leaves out. Memory is allowed only if all storage folders are
there.

**Test.** `tests/cluster/test_release_disks.py`, and `tests/unit/core/mounts_test.cpp`.

**Cost.** None.
