# A run stops before its wrong clock is logged

Status: fixed

**Found by** a test that failed twice in 62 runs.

**How it showed.** A link's clock was an hour behind, and `run stop` waited for a trigger on it. `explain` gave the gap as `stalled_link`, and not as `wrong_clock`.

**Cause.** By reading: the leader logged wrong clocks every 5 ms, and never once the run has stopped. The report that named the clock also let the record be made, and that can be saved within 5 ms.

**Fix.** Wrong clocks are logged in the step that finds them.

**Test.** `test_lasting_steps.py::test_explain_names_a_wrong_clock_that_is_found_after_a_roll`.

**Cost.** A comparison of two lists, which are mostly empty, in each step.
