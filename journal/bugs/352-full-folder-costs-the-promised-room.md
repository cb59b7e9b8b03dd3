# A folder that must grow into root's reserve costs all the promised room

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** Root filled ext4 disks, with their reserve for root, when the nodes' folders had no room left for a name, as after 50 ordinary runs. None of 20
accepted triggers was saved in 40 s, and each node's ballast fell from 63 MB to 1.5 MB. Nothing saved was lost.

**Cause.** The fix of [312](312-full-folder-cannot-grow.md) frees three blocks for a name, and again for as long as the name does not fit. Freed blocks first refill
root's reserve, as in [119](119-accepted-triggers-wait-on-full-disks.md), so the folder never got one.

**Fix.** The ballast also holds room in the folder: `SpareNames`, eight links to one empty file for each of the folder's blocks, up to 1,024. Each is as long as a segment's name.
A renaming that finds no room removes them all. Blocks are freed only if none is left, as before. The names are made again once there is room.

A fixed few names were rejected, since ext4 chooses the block of a larger folder by a hash. Bounding the freeing was rejected too: the trial writes would go on with it four
times a second, and where root's reserve is smaller than the ballast, it is the freeing that lets the triggers be saved. Neither was tried.

**What remains.** The name's block may have had no spare name. Reasoned: with eight to a block that is about 1 in 3,000, and more beyond 128 blocks, or some 6,000 segments.
Later names can also use the room up before the disk has any again. It then goes as before, which [Storage in detail](../storage-in-detail.md#space) says.

**Test.** `test_greedy_filler.py::test_a_folder_that_cannot_grow_into_roots_reserve_takes_accepted_triggers`. By hand, folders of 9 to 140 blocks, all full, passed 6 times of 6. One of two earlier tries failed, in which the links went on being made under running nodes, and two nodes had given up their names by the end of that.

**Cost.** Reasoned: one inode, a seventh of the folder's own blocks up to 72 KiB, and one `stat` each time a node measures its disk. A filesystem without hard links has one spare name.
