# A retry does not find a late record in its own volume

Status: open

**Found by** the load and checker that found [1002](1002-a-late-record-needed-later-volumes.md).

**How it showed.** A trigger was saved several rolls after it was accepted. With some later volumes on tape, its retry ended in `unknown`, though its own volume was there. A trigger that waits for a readout node makes that likelier.

**Likely cause,** by reading. `ShelvesOfHistory::runs_with` in `recall/folder_pages.cpp` looks for a freed page only in the last two runs that begin before it. No fix has been tried.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_retry_of_a_late_record_needs_no_later_run` is expected to fail.
