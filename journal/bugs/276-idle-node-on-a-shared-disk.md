# `check` said that saving could do without any one node, though two shared a disk

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** Of three `storage_dirs` two lay on one disk, with the alarm for that. `check` said "saving goes on without
any one storage node". storage-0 was killed and left dead. Nothing was saved any more, although two nodes ran on two disks,
and `retire storage-0` was refused. 2fe2898 fails the test too.

**Cause.** Of the nodes on one disk only the first takes blobs, and `check` counted nodes and not disks.

**Fix.** `check` leaves the idle nodes out, and so gives the note that it gives for two nodes. Saving still waits for storage-0, as it does with only two. The idle node cannot stand in:
writers know nothing of disks, so one that still reached storage-0 could put both copies on one. For the same reason no retirement could be committed.

**Test.** `tests/cluster/test_check_counts_disks.py`.

**Cost.** None.
