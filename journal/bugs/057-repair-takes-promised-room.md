# Repair took the room of accepted triggers

Status: open

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** One of three well-filled storage nodes died. The other two copied its packs until both were full, and an accepted trigger was never saved.

**Cause.** A restored pack was judged like an accepted trigger's, so it could take the allocated room and half of the reserve.

**Fix.** None yet. Repair should get only the room beyond the reserve and beyond what the leader has asked the node to keep.

**Test.** `test_room_under_faults.py::test_repair_leaves_accepted_triggers_their_room`, expected to fail.

**Cost.** None so far.
