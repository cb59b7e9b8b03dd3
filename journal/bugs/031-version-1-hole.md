# A hole in a version 1 log let in a decision that was never accepted

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** A deposed leader of 0.1.0 had left a page, and its successor's pages of those numbers were lost. `list` gave
the deposed leader's decision as a saved record, with status 0.

**Cause.** The pages before a lost one are found by number, and version 1 does not say which epoch they should have.

**Fix.** A page that is found so counts only if a later page of the log has its epoch. Otherwise all that the lost page named is
the hole, and readers say so. Comparing only with the page that names the lost one would have widened most holes, so the scan goes
down to the first page after the hole.

**Test.** `tests/unit/records/version_1_hole_test.cpp`. It is a unit test, since only 0.1.0 can write such a log.

**Cost.** In logs of version 1, a hole across a takeover may hide intact pages: up to 7 if the lost page named 8, and more for the
rarer pages that name more.
