# `release` took a disk image on the other copy's disk for a second disk

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One copy lay in a mounted image whose file was on the other copy's disk. The run was released without
`--same-filesystem`.

**Cause.** A loop device counted as a disk of its own.

**Fix.** `release` follows each loop device to its file, also for the rule on memory. Storage nodes still count an image as a
disk. Some double mounts, which `docs/export.md` lists, are still not told from two folders; no test has shown that.

**Test.** `tests/cluster/test_release_disks.py`.

**Cost.** None.
