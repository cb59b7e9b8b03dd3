# The next leader called a record with a lost pack complete

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [221](221-new-leader-says-saved-unchecked.md).

**How it showed.** Both disks with a record's pack were emptied before its client had heard `saved`. The leader said `saved` and not complete, also to a retry. After one more takeover the same
retry heard `saved` and complete. It takes two lost disks. At e1a426f every new leader said complete.

**Cause.** Only the leader's memory had the verdict. Once the record had passed the gate no page listed it, and the next leader went by the record's gaps in the log.

**Fix.** The log's state lists the triggers of such records, `saved` waits until that is committed, and every answer to a retry looks there. The first 64 ranges of triggers are exact. Further ones are
merged into 8, which may take in complete records, so a retry in those ends in `unknown` unless its record has gaps.

A first attempt was dropped, since with one more byte in each page seed 2 of the simulator's `Overload.TenTimesWhatTheLeaderCanTake` reached 45.88 where it must exceed 45.882. The inbox let a
step's last turn run to its own end, so a step did up to half as much again as it should, depending on how the batches were cut, and a simulated step takes a tick whatever it does. Now that turn ends with the step.
Over eight seeds the scenario's ratio, which must exceed 90%, went from 92 to 96% to 98 to 99%, and the simulated leader's most from 51 triggers a tick to 43.

**Test.** `test_a_retry_hears_of_lost_packs_from_every_leader.py`, and `tests/unit/format/damaged_records_test.cpp` for the limit.

**Cost.** Reasoned: two bytes in each page of format version 3, and after such a loss up to about 1 kB, for good. `saved` of such a record waits for one more commit.
