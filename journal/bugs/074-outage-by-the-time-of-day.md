# A clock step in an outage changes the run's length

Status: open

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** All processes were down for 5 s, and the clocks were set an hour ahead. A run of 9.8 s had the length 3,609.8 s. With a step back of a minute the outage vanished.

**Cause.** A new leader that has no other measure of the outage takes it from the time of day.

**Fix.** Not tried yet. Suggested: use the boot id and the steady clock where the host stayed up, and else mark the length as uncertain.

**Test.** Expected to fail: `test_livetime_accuracy.py::test_a_clock_step_in_an_outage_leaves_the_runs_length_true`.
