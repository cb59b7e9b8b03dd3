# Pages between two runs were never freed

Status: fixed

**Found by** the simulator, once triggers could wait for a readout node and a run could start while another was stopping.

**How it showed.** Seeds such as 19 ended with "still waiting for the log to be freed". In that one, run 2 was still stopping when run 3 stopped and run 4 started.

**Cause.** A run's first volume takes the idle pages before it, but no page counted as idle while any run was stopping. That run's volumes vouch for no page beyond the next run's start. So nobody archived those pages, and the log is freed only from its beginning.

**Fix.** A page is idle if the latest run has stopped. A log that has such pages already is not mended.

**Test.** `AbsentReadouts.LeaveNoPagesBetweenLaterRunsThatAreNeverFreed` has the simulator's archiver, and `test_runs_and_the_archive_go_on_while_a_trigger_waits` the real one.

**Cost.** None.
