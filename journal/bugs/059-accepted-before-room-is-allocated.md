# A trigger was accepted before its room was allocated

Status: open

**Found by** a model that wrote none of the code, trying the project's known limits.

**How it showed.** Another program filled the disks, and a trigger of 50 MB came at once. It was accepted and never saved, and `run stop` waited for it.

**Cause.** Admission went by the last report of the room. The nodes were asked to allocate only after the trigger had been taken.

**Fix.** Tried, and not kept. A trigger that outgrew the allocated room waited at the head of its client's queue, until the nodes had allocated, measured and reported unasked. That passed the test below. But at full size a burst then cost the leader 2.64 messages for each trigger, where the simulator allows 2.5. Making that report the answer to the leader's request may save them. Allocating at a run's start was tried too, and changed when a full disk raises its alarm.

**Test.** `test_room_under_faults.py::test_a_trigger_that_comes_as_the_disks_are_filled_is_busy`, expected to fail.

**Cost.** None so far.

The attempt is kept as [a patch](../drafts/wait-for-room.patch).
