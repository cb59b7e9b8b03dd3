# `release` took a disk image on the other copy's disk for a second disk

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One copy lay in a mounted image whose file was on the other copy's disk. The run was released without
`--same-filesystem`.

**Cause.** A loop device counted as a disk of its own.

**Fix.** `release` follows each loop device to its file, also for the rule on memory. Storage nodes still count an image as a
disk.

A model that fixed bugs in storage then showed two kinds of double mount, each of a read-only folder, on which a run with one copy was released. One was an overlay with
`metacopy` after a `chmod`, and one a FUSE mount with inode numbers and times of its own. Now a file on an overlay is refused if it begins at the same block as its twin. Two read-only folders, of which one
is FUSE, SMB or 9P, cannot be told apart from one, so they need `--same-filesystem`. SMB and 9P were not tried.

**Test.** `tests/cluster/test_release_disks.py` and `test_release_second_mounts.py`.

**Cost.** Reasoned: some true second copies are refused, with advice.
