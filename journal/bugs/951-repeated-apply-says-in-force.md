# A repeated `apply` says that an uncommitted file is in force

Status: fixed

**Found by** a model that wrote none of the code, testing the edges of the stated limits.

**How it showed.** Two storage nodes were paused. `apply` waited, and was interrupted and repeated. It then exited with 0. After a takeover the next run selected modules by the old `min_charge`.

**Cause.** `ConfigurationLog::apply` changed `in_force_` at once, and inquiries were answered from it before any commit.

**Fix.** Until the change is committed, the leader answers as a standby does. Answering with the old configuration would have been wrong too: an `apply` that undid the edit would have
found no difference, and the edit would then have been committed.

**Test.** `test_apply_does_not_succeed_while_nothing_can_be_committed` in `test_commands_say_only_what_holds.py`.

**Cost.** In such a stall, a repeated `apply` fails after 10 s with "no leader has answered".
