# A full third disk is never freed

Status: fixed

**Found by** a model that wrote none of the code, which checked its record of clients' requests against the promises.

**How it showed.** The smallest of three disks filled while an archive folder was away, or another program filled it once. It stayed full after the archive had caught up, also after a restart. The next failure of one node then stopped all saving.

**Cause.** The fix of [842](842-a-dead-storage-node-stops-the-freeing.md). The leader goes on while two nodes have room, so third copies of pages use up the full node's reserve and ballast. Without third copies a node may delete only
once it has the page that orders it, and this one had no room for that page. Its own pages could not go either, since they wait for a new stamp.

| Option | Why not, or why |
|---|---|
| Let a full node delete on its stamp or bookmark | Neither says where the packs went, so the guard would be weaker. |
| Refuse third copies before the ballast is gone | The node cannot tell them from copies that a commit needs once another node fails, and those would use it up as well. |
| Give up a further piece of ballast when deletions are put off | Repair or older pages may take it, and ballast comes back only once 8 MiB are free. It would work once. |
| **A last room, for certain writes alone** | The guard is as it was. |

**Fix.** Each node holds 512 KiB and three inodes (`storage/last_room.cpp`). Only a stamp may use them, or an append with a page that put-off deletions need, and the trial write before that. The page gets them only if those
deletions free enough to bring half back, so a row of tiny volumes cannot drain it. The room is taken back at each removal and before each other write, and so ahead of repair.

A program that takes every free byte at once can still win that room. It would take whatever the node freed as well, and the alarm names its files.

**Tests.** `test_a_third_disk_that_has_no_room_for_a_page_is_freed`, for bytes and for inodes, `FullThirdDisk.IsFreedEachTimeThoughItHasNoRoomForAPage` and `LastRoom.IsTakenBackBeforeAnyOtherWriteAlsoAfterARestart`.

In the tester's script the packs now go at once. The 30 MB disk is then still nearly full of pages, and in the one run that was watched it took packs again 6 s later, when the log was freed too.

**Cost.** 512 KiB and four files on each storage disk.
