# One folder that was not restored wins, and a folder that was swapped in got files

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two of three folders were restored from before a release. The third's history went on with no alarm, and its
release deleted the restored packs. Also, another cluster's folder that was put under a running node got a segment of this
cluster.

**Cause.** Two restored folders look like two disks that were rolled back, which are meant to catch up. Files were made by path,
and a folder was judged only at the next listing.

**Fix.** It has four parts.

- A node makes no file in a folder with another inode until two listings have found it, by when it has read the stamps.
- If two folders have gone back after a clean end, and are at least half of those in service, the end of the log is unknown. The
  operator restores the rest, or has `salvage` go on with the later history. One old folder still catches up by itself, as a
  rolled-back disk must, also where it is one of two.
- A first start cannot know of a disk that is neither mounted nor in `/etc/fstab`. The harm came later: once the disk was mounted it
  hid the data, and after a `down` the cluster began anew. A node now refuses a folder that is empty and on a deeper mount point than
  its note says, if it has a bookmark.
- A blank folder went to the first leader that asked, also one with the same secret and shape that named the host by mistake. Now each asker tells
  the checksum of its addresses. A blank node takes nothing from one whose checksum is neither its own nor that of a trigger node which it reaches
  at its own addresses, and raises an alarm. Comparing the two files alone would have stopped first starts, since hosts may spell addresses differently.
  The node's bookmark cannot decide either: a node that was away while its own cluster began anew has a foreign one.

**Test.** `tests/cluster/test_restores.py`, the last test of
`tests/cluster/test_first_mount.py`, and the simulator's `ARestoreThatMissesOneFolderWaitsForAnOperator`.

**Cost.** Reasoned: 9 bytes in each heartbeat, and one `statx` for each new segment. A folder that is replaced under a node takes no new file for about a second. Two
of three or four disks that are rolled back after a `down` need `salvage`, where they used to catch up. That includes two disks that come back together
after the cluster has gone on with blank ones: at a start they look just like a restore that missed the third. The salvage then loses
nothing but 1,000 run numbers, and putting them back one at a time avoids it.
An empty disk that is mounted over
a used folder needs the folder's files, or `DIR/storage-N.mount` deleted.
