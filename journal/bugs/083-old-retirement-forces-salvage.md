# One lost disk beside an old retirement needed `salvage`

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With one of three nodes long retired, a crash and one emptied folder made the end of the log unknown.

**Cause.** The retired node might have been reinstated while the survivor was down, and have taken pages with the lost one.

**Fix.** Not in place. The survivor's word proves nothing. With the notes planned for bug 19, the lost node's bookmark would show
that there were no such pages.

**Test.** In `tests/cluster/test_left_behind.py`, expected to fail.

**Cost.** None yet.
