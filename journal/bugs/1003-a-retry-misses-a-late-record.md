# A retry does not find a late record in its own volume

Status: fixed

**Found by** the load and checker that found [1002](1002-a-late-record-needed-later-volumes.md).

**How it showed.** A trigger was saved several rolls after it was accepted. With some later volumes on tape, its retry ended in `unknown`, though its own volume was there. A trigger that waits for a readout node makes that likelier.

**Cause.** The leader looked for a freed page only in the last two runs that begin before it.

**Fix.** It looks in all of them, latest first.

**Test.** `test_a_retry_of_a_late_record_needs_no_later_run`.

**Cost.** If no folder has the page, it reads manifests of every earlier run. That was not measured on a large archive.
