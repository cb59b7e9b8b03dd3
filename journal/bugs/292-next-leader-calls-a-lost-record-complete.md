# The next leader calls a record with a lost pack complete

Status: open

**Found by** a model that wrote none of the code, trying the fix of [221](221-new-leader-says-saved-unchecked.md).

**How it showed.** Both disks with a record's pack were emptied before its client had heard `saved`. The leader said `saved` and not complete, also to a retry. After one more takeover the same
retry heard `saved` and complete. It takes two lost disks. At e1a426f every new leader said complete.

**Cause.** Only `InheritedRecords::with_lost_packs_` has the verdict. Once the record has passed the gate no page lists it, and the next leader goes by the record's gaps in the log.

**Fix.** Tried, and not kept. The log's state listed the triggers of such records, in at most 64 ranges, `saved` waited until that was committed, and every answer to a retry looked there. The test passed.
But with that field, one more byte in each page, seed 2 of the simulator's `Overload.TenTimesWhatTheLeaderCanTake` scenario reached 45.88 where it must exceed 45.882, and no time was left to find out why it is so close.

**Test.** `test_a_retry_hears_of_lost_packs_from_every_leader.py`, expected to fail.

**Cost.** None.
