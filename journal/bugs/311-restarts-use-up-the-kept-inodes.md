# Restarts use up the inodes that a full disk keeps back

Status: fixed

**Found by** a model that wrote none of the code, as a lead. The model that took it up repeated it.

**How it showed.** Other files took every free inode of all three storage disks. The 16th `down` and `up` after that got no leader. The alarms named the inodes throughout.
With only one such disk, 20 restarts passed.

**Cause.** A node appends to no segment that an earlier process wrote, so each start begins a new one for pages, and the log is never deleted. The ballast has 32
inodes to lend. One folder also had five stamps by then.

**Fix.** While a disk has under 32 free inodes, the `PageSweeper` writes the pages of finished segments of up to 16 MiB into the open one, and then deletes those, as it does for segments whose pages are mostly freed. Older stamps then go as soon as the new one is synced.
A segment that is damaged, or has no footer, is left alone. To go on in an earlier process's segment was not tried, since recovery and the scrub rely on such a segment never growing.

The first version of this emptied one segment at a time, four pages at once, and rested 250 ms before it deleted it. Processes that were killed after about 130 ms so took more inodes than they gave back, and the test of 50 such starts failed 15 times in 16; it had passed on a slower, busy machine. Now all such segments are emptied together, 64 pages at once, with no rest, and it passed 16 times in 16.
Processes that all die before that one pass has ended can still use up the reserve.

**Cost.** On such a disk each start writes up to 16 MiB again, and the first one all small segments. A program that takes each inode as it comes free can still use up the reserve.

**Test.** `test_restarts_use_up_no_inodes.py`, `test_commands_are_logged_after_every_start_on_disks_without_inodes`, `FreedPagesTest.RestartsUseUpNoInodesAndLoseNoPage` and `FreedPagesTest.ProcessesThatLiveOnlyBrieflyUseUpNoInodes`.
