# Each restart of a storage node stores shared samples again, in room that was not set aside

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes to storage.

**How it showed.** Eight overlapping windows that cover 6.4 MB were accepted, under a quota of 32 MiB. A storage node was restarted
between their ends. 30 MB were stored, two triggers were not saved, and `run stop` waited. 2fe2898 stores 6.5 MB and saves all.

**Cause.** The fix of [6](006-saved-on-lost-shared-packs.md) makes the planner forget all that it could share whenever any storage node
comes into doubt, even while room is short. Admission has set aside twice the union of the windows, but each doubt can store it once more.

**Fix.** While room is short the planner goes on sharing. A record with a pack in doubt then waits until the `PackMender` has seen two copies of it,
which costs no room if the node has come back, and one copy if not. Its samples are fetched again only if that fails.

To forget only the doubted node's tasks would not have helped: with two nodes, those are all.

**Test.** `test_storage_restarts_leave_triggers_their_room.py`. It now limits the bytes that are stored, so it needs fewer separate doubts to fail.

**Cost.** Reasoned: on nearly full disks, for about two buffers after a doubt, each new pack on that node is read back once before its record is logged.
