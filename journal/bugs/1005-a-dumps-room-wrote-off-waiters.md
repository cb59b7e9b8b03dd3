# Room that was set aside for a dump wrote off waiting triggers

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** One of two racks of data hosts was cut off during a large dump. Five accepted triggers were written off "since the disks were full", though those were nearly empty, and new triggers stayed `busy`.

**Cause.** The dump was owed more than the room that was left, so admission called storage full. The write-off went by that alone.

**Fix.** While a dump is open, only disks that are really full end the wait. No room is set aside for the share of an awaited node, as none was before 910.

**Test.** `AbsentReadouts.AreNotWrittenOffForRoomThatIsSetAsideForADump`.

**Cost.** A node that returns to full disks may lack the room for the rest of its share.
