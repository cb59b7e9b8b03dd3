# Accepted triggers waited on disks that root had filled, with its reserve

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Root filled ext4 disks, with their reserve for root, under a cluster that ran as another user. None of 20
accepted triggers was saved in the client's 20 s. It was the same without `fallocate`, which is now [260](260-no-room-without-fallocate.md).

**Cause.** The ballast frees its blocks in order that a segment can take them. Freed blocks first refill root's reserve.

**Fix.** No block is freed any more while a file of the ballast can become the segment, by a change of name. The promised room is in two or more files of
up to 64 MiB, so two runs get one each. On a full disk the writer keeps one segment open for each run, and goes on in a new one when that is used up. The node
remembers how much of such a file it has written. A later process finds zeros at the end.

Counting root's reserve into the ballast was rejected: it would hide another 5% of each disk, and root could still take what came free. Files that own blocks beyond their
end need no such memory, but cannot be shrunk by a part. A first version lent files only after a probe had shown that freeing was in vain. A program that keeps
writing gets past a probe ([257](257-greedy-filler-takes-the-ballast.md)), so the probe went. That version also left the cluster not `busy`, because the old one had
become so only by freeing its ballast in vain. A node that has found no room now offers none.

A third run with unsaved triggers on the same node, where under 128 MiB are promised, finds no file: that is [271](271-third-run-gets-no-ballast.md).

**One hung read takes the whole node out,** and that stays. It breaks no promise: a disk that hangs is one failure, the node raises an alarm, writes go to the others, and its copies are made again after 30 s.
A read cannot be cancelled, so each retry of that block would pin another of the node's six readers, while its copies still counted.

**Test.** `test_root_fills_the_disks_and_its_own_reserve` in `tests/cluster/test_reserved_blocks.py`.

**Cost.** Reasoned: each append looks into a map that is nearly always empty, and the promised room takes an inode for each 64 MiB. At first a restart
lost the unwritten rest of a lent file: [278](278-restart-loses-lent-room.md).
