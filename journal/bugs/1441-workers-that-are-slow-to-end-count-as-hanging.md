# Workers that are slow to end make a sound folder count as hanging

Status: fixed

**Found by** `test_a_dump_is_archived_after_its_run_and_its_volume_needs_no_other`, which failed once under AddressSanitizer on a busy machine.

**How it showed.** `verify` said of a sound folder that it "does not answer: 16 worker processes hang in a mount".

**Cause,** by reading. A reader kills each worker when it has done with it, and counted it as hanging if it had not gone in 0.1 s. Many can end at once, and on busy cores they take longer.

**Fix.** A killed worker counts only after 10 s. To count only those that left a call unanswered would not do, since an idle one can hang as it closes its files.

**Cost.** Beside a mount that does hang, the limit of 16 takes hold 10 s later.

**Test.** `WorkerProcessTest.WorkersThatHaveOnlyJustBeenKilledDoNotCountAsHanging` keeps 16 killed workers from going. Its mutation is the old rule.
