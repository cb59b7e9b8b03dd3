# A new leader calls storage full after one large refusal

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories and trying the fixes.

**How it showed.** A small trigger was saved, and the leader was restarted. Then one record was too large for the disks. `status` raised the critical alarm "triggers are refused on all modules: storage is full", and `livetime` had the 3.1 s until the next small trigger, which was saved, as dead. Without the takeover, and at 2fe2898, that time is live.

**Cause.** The fix of [72](072-full-disks-count-as-live.md) keeps the size of the last record in the leader's memory, and takes none for one that does not fit (`trigger/admission/disk_room.cpp`).

**Fix.** A standby's ledger keeps the size of the last accepted record, and the new leader starts from it. That left [262](262-late-standby-calls-storage-full.md), a node that has read no accepted trigger. The run's mean record size was rejected as a stand-in: sharing makes it too small, so dead time would count as live.

**Test.** `test_one_large_refusal_after_a_takeover.py`.

**Cost.** None.
