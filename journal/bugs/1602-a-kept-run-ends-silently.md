# A start ends a kept run, and says nothing

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** After `down --keep-run` and a start with more modules, the run was stopped, and the history did not tell.

**Cause.** Only commands were entered there.

**Fix.** The leader enters `run_ended` with the cause: another detector, another clock offset, or a lost start.

**Test.** `test_a_start_that_ends_a_kept_run_says_so`.
