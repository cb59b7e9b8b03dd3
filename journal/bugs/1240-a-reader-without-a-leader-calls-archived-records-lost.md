# Without a leader, a reader calls archived records lost

Status: fixed

**Found by** a model that wrote none of the code, checking its record of what readers got.

**How it showed.** A run was archived and freed under readers that lagged. With the trigger nodes frozen for 3 s, they called sound records lost, and followers skipped them.

**Cause.** A read that the storage nodes had failed waited 2 s for the log's word, and then counted as lost.

**Fix.** It waits for the client's whole patience, and then fails without calling anything lost. Only if the end of the log is unknown, so that no leader will come, does it go on as before.

**Test.** `test_a_reader_whose_run_was_freed_under_it_waits_for_a_leaders_word`.

**Cost.** Without a leader, a reader that meets a real loss waits and fails too.
