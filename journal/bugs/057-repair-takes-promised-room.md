# Repair took the room of accepted triggers

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** One of three well-filled storage nodes died. The other two copied its packs until both were full, and an accepted trigger was never saved.

**Cause.** A restored pack was judged like an accepted trigger's, so it could take the allocated room and half of the reserve.

**Fix.** Repair gets only the room beyond the reserve and beyond what the leader has asked the node to keep. It goes on when the run stops, or the need falls.

**Test.** `test_room_under_faults.py::test_repair_leaves_accepted_triggers_their_room`.

**Cost.** Reasoned: on nearly full disks, the last packs stay at one copy for longer, and `single_copy_blobs` counts them.
