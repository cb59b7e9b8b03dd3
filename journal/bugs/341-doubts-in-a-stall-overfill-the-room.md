# Restarts of a storage node in a stall store shared samples again and again

Status: fixed

**Found by** the project's own test of overlapping windows beside restarts, which failed once on a starved machine, and then in 1 of 24 runs on a busy one.

**How it showed.** With the builders paused during seven restarts of a storage node, windows that cover 6.4 MB stored 26.4 MB of a quota of 32 MiB. Admission had set aside 12.8 MB.

**Cause.** After a doubt, the planner has samples fetched again if the disks have four times the room that is needed. It went by the free room, which shows nothing that
is still to be stored. So in a stall each further doubt found the same room.

**Fix.** Each doubt that made the planner forget something asks for the needed room once more. It counts for as long as a pack may be shared, and longer while no record is made.

**Test.** `test_storage_restarts_leave_triggers_their_room.py::test_each_doubt_asks_for_more_room`. The simulator was not taught this.

**Cost.** Reasoned: for a while after doubts, room counts as short sooner, so records wait for the `PackMender` instead of being fetched again.
