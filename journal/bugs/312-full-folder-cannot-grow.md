# On a filled disk a folder that cannot grow stops its node for good

Status: fixed

**Found by** a model that was fixing [298](298-refused-folders-lent-files-are-cut.md), when `test_many_starts_on_filled_disks_leave_the_log_its_room` failed now and then.

**How it showed.** Another program had filled both ext4 disks. At the 22nd `up` no leader began. A node could not write `trial-log`, though it still had about 20 spare
files and a megabyte of lent room. Nothing was lost. Runs in which this did not happen went on for 47 starts or more.

**Cause.** A new name can need another block for the folder itself. `Folder::make_room` took a file that could not be created for a lack of inodes, and only
renamed a spare file, which needs that block too. It freed no bytes. That this stopped those starts is inferred from the files that were left. The test below forces it.

**Fix.** If the renaming finds no room, `Ballast::give_spare_file` frees three blocks, and the write is tried again. A node with no spare file left still frees
nothing for a name, since it cannot tell that from a lack of inodes, for which it would give up all its room.

**Test.** `test_greedy_filler.py::test_a_folder_on_a_filled_disk_can_grow_by_a_name`.

**Cost.** None.
