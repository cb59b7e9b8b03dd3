# A step back can still be believed as an unknown delay ends

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [360](360-false-returns-at-a-delayed-pace.md).

**How it showed.** The stories of 360 still kept 420 to 700 ms of wrong samples if the link was delayed from its first packet, or if a restart, a loss or an earlier step fell in the delay, in every run.
And while an outside source served its second, a step back of one piece passed for a repeat, and 480 ms were wrong, in 2 runs of 2.
The second that the fix of 360 adds widens this: a further step within it kept 330 to 700 ms, in 12 runs of 12, where an early return had caught it. It stays, since it lowered the stories with
wrong samples from 49 to 17 of 540. An overshoot that outlasts that second is kept too.

**Cause.** The pace from before the delay is not known then. On probation, values are not compared.

**Fix.** [Links now carry a count](../links-carry-a-count.md), so no delay hides a step.

**Before that.** Five attempts (332, 343, 348, 354, 360) each closed some of these stories. Allowing no return at all after a step back would close the first kind, but then a brief step each second keeps a link out for good,
as the first attempt at 360 showed. Dropping every packet of that second was tried for the further step, and kept more wrong samples.

**Test.** The stories of `LinkStories`, and the same fault on real processes.

**Cost.** None.
