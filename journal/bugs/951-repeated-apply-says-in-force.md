# A repeated `apply` says that an uncommitted file is in force

Status: open

**Found by** a model that wrote none of the code, testing the edges of the stated limits.

**How it showed.** Two storage nodes were paused. `apply` waited, and was interrupted and repeated. It then exited with 0. After a takeover the next run selected modules by the old `min_charge`.

**Likely cause.** `ConfigurationLog::apply` changes `in_force_` at once, and inquiries are answered from it before any commit. `cli/apply.cpp` succeeds on that answer alone.

**Fix.** Not tried yet.

**Test.** `test_apply_does_not_succeed_while_nothing_can_be_committed` in `test_commands_say_only_what_holds.py` is expected to fail.
