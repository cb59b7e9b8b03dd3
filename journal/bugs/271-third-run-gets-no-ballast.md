# On disks that root has filled, only two runs' unsaved triggers are sure to be saved

Status: open

**Found by** the model that fixed [119](119-accepted-triggers-wait-on-full-disks.md), reading its own change.

**How it showed.** The builders were stalled while the run was rolled over three times. Root then filled the ext4 disks, with its reserve. Some accepted triggers were not saved in the client's 20 s.
They keep their samples, and are saved once there is room. A program that keeps writing should do the same, but that was not tried.

**Cause.** A segment has the packs of one run, and under 128 MiB of promised room is in two files. For a third run the node can only free blocks, which do not come back. The same goes for a write that is larger than either file, and each restart of the node uses up a file as a run does.

**Fix.** None. More and smaller files would serve more runs, but not a large pack. Suggested: have the leader ask for room by run. That was weighed and not tried. It changes the leader's request, and how a node sizes, lends and trims these files, where earlier fixes caused [278](278-restart-loses-lent-room.md) and [297](297-a-loan-cuts-another-folders-file.md). This bug costs only a wait.

**Test.** `test_reserved_blocks.py` shows that the triggers are saved whole once there is room.
`test_the_accepted_triggers_of_four_runs_are_saved_on_filled_disks` in `test_room_can_be_won_back.py` is expected to fail.

**Cost.** None.
