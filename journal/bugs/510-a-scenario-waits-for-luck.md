# A scenario waits for luck while every disk fails

Status: open

**Found by** running `ARetryThatIsSoughtInTheLogWhileItsFirstAttemptIsSavedIsStillARetry` on more seeds. About one in a hundred waits 15 s in vain for `saved`. Its own six seeds pass.

**Cause.** It waits while 60% of the reads of all disks fail. In the trace the record is committed, and the leader then checks its pack's copies again and again, as B2 asks while they are in doubt.
No answer is wrong.

**Fix.** Not tried. The scenario needs the errors only until both attempts have their numbers.
