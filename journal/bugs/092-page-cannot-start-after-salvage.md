# After `salvage` the page could not start a run

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor.

**How it showed.** "Could not start the run: run 2 cannot follow run 1".

**Cause.** The page added one to the run's number, and a salvage skips 1,000.

**Fix.** The overview has the next number.

**Test.** `test_true_page.py::test_the_page_starts_a_run_after_a_salvage`.

**Cost.** None.
