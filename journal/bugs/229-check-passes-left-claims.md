# `check` passes a host on which `up` refuses to start

Status: fixed

**Found by** a model that wrote none of the code, testing the upgrade.

**How it showed.** With held samples of another version in shared memory, `up` refused and `check` exited with 0.

**Cause.** The fix of bug 149 put its check into `up` alone.

**Fix.** Both call `check_left_claims`.

**Test.** `test_up_keeps_claims.py`.

**Cost.** None.
