# A scenario waits for luck while every disk fails

Status: fixed

**Found by** running `ARetryThatIsSoughtInTheLogWhileItsFirstAttemptIsSavedIsStillARetry` on more seeds. About one in a hundred waits 15 s in vain for `saved`. Its own six seeds pass.

**Cause.** It waits while 60% of the reads of all disks fail. In the trace the record is committed, and the leader then checks its pack's copies again and again, as B2 asks while they are in doubt.
No answer is wrong.

**Fix.** The errors end once both attempts have their numbers or a final answer, which must take no longer than before. Both must then get a final answer, with one trigger.

The first form of the scenario runs too, as `ASoughtRetryAndItsFirstAttemptEndWhileReadsFail`. On 1347242f both passed 240 seeds each, so the failure could not be shown again. Nothing was changed for it, and it may have become rarer and not gone.
