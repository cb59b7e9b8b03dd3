# Each restart of a storage node stores shared samples again, in room that was not set aside

Status: open

**Found by** a model that wrote none of the code, trying the fixes to storage.

**How it showed.** Eight overlapping windows that cover 6.4 MB were accepted, under a quota of 32 MiB. A storage node was restarted
between their ends. 30 MB were stored, two triggers were not saved, and `run stop` waited. 2fe2898 stores 6.5 MB and saves all.

**Cause.** The fix of [6](006-saved-on-lost-shared-packs.md) makes the planner forget all that it could share whenever any storage node
comes into doubt, even while room is short. Admission has set aside twice the union of the windows, but each doubt can store it once more.

**Fix.** None yet. While room is short, the planner could go on sharing packs once both holders have shown that they still have them.

**Test.** `test_storage_restarts_leave_triggers_their_room.py`, expected to fail.

**Cost.** None.

The test is not strict, since on a slow machine several restarts fall into one doubt. The fix that caused this stays: without it, triggers are saved on packs that are gone.
