# Restarts use up the inodes that a full disk keeps back

Status: open

**Found by** a model that wrote none of the code, as a lead. The model that took it up repeated it.

**How it showed.** Other files took every free inode of all three storage disks. The 16th `down` and `up` after that got no leader. The alarms named the inodes throughout.
With only one such disk, 20 restarts passed.

**Cause.** A node appends to no segment that an earlier process wrote, so each start begins a new one for pages, and the log is never deleted. The ballast has 32
inodes to lend. One folder also had five stamps by then.

**Fix.** Not tried. Any reserve runs out. Going on in an earlier process's segment would end that, but recovery and the scrub rely on such a segment never growing.

**Test.** `test_restarts_use_up_no_inodes.py` shows ten starts, and the recovery once inodes are freed.
`test_commands_are_logged_after_every_start_on_disks_without_inodes` in `test_room_can_be_won_back.py` is expected to fail.
