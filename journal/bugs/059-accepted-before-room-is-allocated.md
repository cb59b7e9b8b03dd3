# A trigger was accepted before its room was allocated

Status: open

**Found by** a model that wrote none of the code, trying the project's known limits.

**How it showed.** Another program filled the disks, and a trigger of 50 MB came at once. It was accepted and never saved, and `run stop` waited for it.

**Cause.** Admission went by the last report of the room. The nodes were asked to allocate only after the trigger had been taken.

**Fix.** None yet. A trigger that outgrows the allocated room should wait at the head of its client's queue until the nodes have allocated and measured, and then be judged again.

**Test.** `test_room_under_faults.py::test_a_trigger_that_comes_as_the_disks_are_filled_is_busy`, expected to fail.

**Cost.** None so far.
