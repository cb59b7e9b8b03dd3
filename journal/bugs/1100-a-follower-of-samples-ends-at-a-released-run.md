# A follower of samples ends at a run that is released or on tape

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `follow_waveforms` raised at such a run, and gave none of the 20 records of the next.

**Cause.** The fix of 885 passes over runs that cannot be opened. This run's log was still on the nodes, so it opened, and only the reading of its samples failed.

**Fix.** `RecordFollower::read_samples` counts that as a lack: it warns, gives nothing of the run, and the follower raises at its end. A release in the middle of a run's reading still fails at once, since the sink may have half a record.

**Test.** `test_a_follower_of_samples_passes_a_run_that_has_only_its_log_left` in `test_whole_answers.py`.

**Cost.** None that was seen.
