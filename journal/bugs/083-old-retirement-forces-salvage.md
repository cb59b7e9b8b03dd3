# One lost disk beside an old retirement needed `salvage`

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With one of three nodes long retired, a crash and one emptied folder made the end of the log unknown.

**Cause.** The retired node might have been reinstated while the survivor was down, and have taken pages with the lost one.

**Fix.** Since the fix of bug 19 a bookmark has every page that its node acknowledged. If the bookmarks of both nodes in service end
at the newest page, there were no such pages. The survivor's word alone proves nothing, so if the lost node's bookmark is gone too,
the doubt rightly stays.

**Test.** `test_one_lost_disk_beside_an_old_retirement_needs_no_salvage` and the test after it, in
`tests/cluster/test_left_behind.py`.

**Cost.** None beyond that of bug 19.
