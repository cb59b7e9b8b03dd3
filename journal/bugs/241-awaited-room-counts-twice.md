# A trigger that has waited for its room counts twice

Status: fixed

**Found by** a model that wrote none of the code, reading the fixes.

**How it showed.** A trigger of 64 MB was accepted beside a frozen storage node. The other allocated 226 MB, where the manual allows 130.

**Cause.** `DiskRoom` added the awaited record to the need until the nodes had allocated both, even once it had been accepted and was part of the need.

**Fix.** Its acceptance ends that.

**Test.** `test_allocated_room.py::test_a_trigger_that_has_waited_for_its_room_counts_once`.

**Cost.** None.
