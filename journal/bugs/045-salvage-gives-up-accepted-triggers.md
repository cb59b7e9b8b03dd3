# `salvage` gives no record to accepted triggers

Status: a limit, stated in the promises

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** Ten triggers were accepted, every process was killed, and two folders were emptied. After `salvage` none had a
record, although no page was lost.

**Cause.** A lost page may have held a trigger's record, which a client may have read. A trigger must never get a second one, so a
salvage gave up all that were unsaved.

**Fix.** The case as it was found is fixed. Since the fix of bug 19 a bookmark has every page that its node acknowledged. If those of all
nodes in service end at the newest page, nothing is missing, and the salvage saves the triggers. Each standby keeps that finding for as
long as its etcd cluster lives, so it outlasts the salvage's first leader.

What stays open is a salvage in which a bookmark is lost too, or names a later page. No fix is possible there. What survives is the
same whether or not a lost page saved a trigger, and its samples may have been freed since. So either some triggers get no record, or
some get a second one that differs from the one that a client has read. They get none, and a retry ends in `unknown`.

**Test.** `test_a_salvage_saves_the_accepted_triggers` and `test_without_the_bookmarks_they_get_no_record_and_retries_end_in_unknown` in
`tests/cluster/test_salvage.py`. In the simulator, `ASalvageThatLosesNoPageSavesWhatWasAcceptedEvenIfItsFirstLeaderDies` and `ASalvageMakesNoRecordThatALostPageHad`. After any
salvage that drops a committed page, the simulator takes a record for an earlier trigger as a finding.

**Cost.** None beyond that of bug 19.
