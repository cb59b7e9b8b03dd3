# What `pluck archive` writes follows the umask

Status: open

**Found by** a model that wrote none of the code, which tested the guards of the operator's commands.

**How it showed.** The owner archived a run by hand under umask 000. Another user, with no credentials, could then empty both copies. The archivers' files were safe under the same umask.

**Likely cause.** Only `take_charge` in `src/launch/own_state.cpp` narrows the umask, and `pluck archive` does not call it.

**Test.** `test_only_the_owner_may_write_what_is_archived_by_hand` in `tests/cluster/test_defaults_keep_both_copies_safe.py`.
