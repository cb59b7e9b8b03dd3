# Disks that are being filled take the promised room

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to the leader.

**How it showed.** Triggers of 192 MB were accepted on two tmpfs disks, and another program then filled both. With no other fault they were not all saved within 7 to 13 s, and the tests waited no longer. It showed in two ways.

- On disks of 1,400 MB, `ballast-promised` shrank during the fill, from 226 MiB to 64 or 4, and the other program took the room. That is older than the fix of [77](077-false-storage-is-full.md): the test failed 6 of 6 times with it, and 4 of 5 before it. A fill in one `fallocate` that fits showed it in 1 of 7.
- On disks of 900 MB, in 3 of 5 runs with 237 MiB allocated, the nodes refused the last packs. Where it was looked at, 56 MiB of that were unused, which is half their reserve. That was not seen before the fix of 77, or with 444 MiB allocated.

**Cause.** Read from the code, not traced. `room_to_keep` aims at no more than the assured room, which falls by the reserve once a disk is full. So the leader asks for less, and a node that sees half its reserve free gives the rest up (`SpaceWatch::choose_kept_bytes`).

And `SpaceWatch::on_measured` leaves `kept_for_log_` at half the reserve, up to 256 MiB, which `has_room_for_pack` takes off the allocated room. Since 77 that is as little as the need and 32 MiB.

**Fix.** The leader no longer asks for less because the room has run short. And the log's part of the reserve is taken from the filesystem's free bytes only, never from the allocated room. The second alone did not pass the test.

**Test.** `test_promised_room_on_filled_disks.py`, which passed 8 of 8 times. Without the fix it can pass by chance, since both causes depend on when a node measures.

**Cost.** On a filled disk the log may be left with only its own ballast, as it already was when no block was free.
