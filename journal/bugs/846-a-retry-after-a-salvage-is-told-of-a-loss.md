# A retry after a salvage is told that an archived record is incomplete

Status: open

**Found by** the simulator, whose checker was then taught to excuse it, and again by the test of [bug 844](844-a-salvage-loses-archived-records.md).

**How it shows.** After that bug's steps, a retry of one of the last records gets `saved` with `complete` false, although `get` gives it whole.

**Cause.** A new leader checks the packs of the records in the newest pages. `PackMender` asks only the storage nodes, and logs a record as damaged if they all lack a pack.

**The fix to try.** In a salvaged log, let it ask `ForgottenVolumes` through its `PageArchive` first, and count a pack that is there as safe. Then delete `was_lost_before_it_was_archived` from the simulator.

**Test.** `test_retries_call_those_records_complete` is expected to fail. It does not always, since the record must be in the newest page that is left.
