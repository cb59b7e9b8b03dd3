# A self-trigger that is switched on with format 6 stays blind, and calls that time live

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** One `pluck apply` raised the format from 5 to 6 and added `[self_trigger]`. No record ever came, and an alarm said that the restarted finders spoke format 5. `livetime` called 8.8 of those 17 s live.

**Cause.** There were two. The self-triggers started before the finders were restarted, and `HitCollector` kept its error for good.
And the old leader still spoke format 5, so it told of no search, and they passed that time without reading it. To the next leader, the first one's note asked for terms for that time, and the second one's vouched for it before it had heard of them.

**Fix.** The error ends when the finders have come back with a format that fits. A search is begun afresh once it has passed any time without terms that the log has not decided.

**Test.** `SelfTrigger.GivesUpASearchThatHasPassedTimeWhichMayYetGetTerms`. The whole change of format was tried by hand only.

**Cost.** None.
