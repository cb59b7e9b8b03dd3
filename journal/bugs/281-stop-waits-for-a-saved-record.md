# After a takeover, `run stop` can wait for a record that was called saved already

Status: open

**Found by** a model that wrote none of the code, trying the fix of [221](221-new-leader-says-saved-unchecked.md), which caused it.

**How it showed.** One of three storage disks was full. Within a second of a `saved`, the leader and another storage node died. `run stop` then waited until that node was back. Nothing was lost or answered wrongly.

**Cause.** The record was in the last page, so the next leader could not know that it had passed the `SavedGate`. Its pack had one copy, and no room for another. While all disks are full no idle pages are written, so the second lasts as long as that.

**Fix.** Tried, and not kept, since it was one change with that of [292](292-next-leader-calls-a-lost-record-complete.md). A leader says `saved` after the commit, so the log cannot show that it has. So while a storage node had no room for the largest pack,
each swap in etcd also said which pages had passed the gate, and `saved` waited for such a swap. The test passed. To go by whether a node takes packs at all did not do, since a full one still takes small ones into its ballast.
To pass the record unchecked would bring 221 back, which is worse.

**Test.** `test_a_saved_record_holds_up_no_stop.py` shows that the run stops once there is room.
The scenario `ASavedRecordHoldsUpNoStopAfterATakeoverBesideAFullDisk` is expected to fail. It replaced a test on real processes, where the leader could not be made to die before its next page.

**Cost.** None.
