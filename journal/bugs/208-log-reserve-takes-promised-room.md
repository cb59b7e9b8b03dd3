# On filled disks, the log's reserve comes out of the promised room

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the leader.

**How it showed.** Triggers of 192 MB were accepted, on two disks of 1,400 MB, and each node allocated 237 MB. Another program then filled the disks. With no other fault the triggers were not all saved. On disks of 900 MB the nodes stopped with 56 MB of `ballast-promised` unused, which is half of their reserve. Before the fix of [77](077-false-storage-is-full.md) all were saved.

**Cause.** `SpaceWatch::on_measured` counts the allocated room as left, so after the fill `kept_for_log_` stays at half the reserve, up to 256 MiB. `has_room_for_pack` takes that off the allocated room. It is lowered only if what is left leaps or falls below it, or if not one block is free. The fix of 77 cut the allocation to as little as the need and 32 MiB, which no longer covers it.

**Fix.** The log's part of the reserve is taken from the filesystem's free bytes only, and never from the allocated room.

**Test.** `test_promised_room_on_filled_disks.py`. Without the fix it can pass by chance, if a measurement finds no free block.

**Cost.** On a filled disk the log may be left with only its own ballast, as it already was when no block was free.
