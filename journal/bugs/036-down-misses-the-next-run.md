# `down` killed the triggers of a run that started while it finished

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Beside a script that repeats `run start`, `down` exited 0 and 8 to 25 accepted triggers lost their
samples.

**Cause.** `down` stopped the one run that it saw, closed no modules, and took that answer for a lasting state.

**Fix.** `down` closes the host's modules after the stop too. That is for progress; safety comes from the last look at
the stored claims, as in [38](038-down-takes-silence-for-safety.md).

**Test.** `test_down_loses_nothing_of_a_run_that_starts_while_it_finishes` in `tests/cluster/test_down_proof.py`.

**Cost.** Reasoned: two more round trips. A run that starts during `down` is `busy` on that host's modules, and stays
open.
