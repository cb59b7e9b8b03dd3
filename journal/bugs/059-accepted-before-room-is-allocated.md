# A trigger was accepted before its room was allocated

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known limits.

**How it showed.** Another program filled the disks, and a trigger of 50 MB came at once. It was accepted and never saved, and `run stop` waited for it.

**Cause.** Admission went by the last report of the room. The nodes were asked to allocate only after the trigger had been taken.

**Fix.** A trigger that outgrows the allocated room waits at the head of its client's queue, until the nodes have allocated and measured. Then it is judged again, and is taken or `busy`.
The wait ends [after 0.3 s](197-waiting-for-room-loses-samples.md). The first 256 KiB need not wait, since the nodes' fixed ballast covers them.

The nodes say what they have acted on, not what they got, so a filesystem that cannot allocate delays nothing. One that is still allocating after 0.5 s counts as done: a full
filesystem says no at once, and the samples of a trigger that waits are not yet claimed. A decision so old that the log had to be searched for it does not wait.

At first the nodes reported unasked. At full size a burst then cost the leader 2.64 messages for each trigger, where the simulator allows 2.5. Now a node holds back its answer to the request
for up to 50 ms, and the answer is the report. Allocating at a run's start was tried too, and changed when a full disk raises its alarm.

**Test.** `test_room_under_faults.py::test_a_trigger_that_comes_as_the_disks_are_filled_is_busy`.

**Cost.** A new field in the storage nodes' state. Reasoned: when the need leaps, that client's decisions wait for a round trip and an `fallocate`, and 0.3 s at most. A steady load never waits.
