# A step back that three losses nearly cover is believed

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links. It is what the fix of [314](314-step-back-over-two-losses.md) leaves.

**How it showed.** In process, of 2,800 patterns of losses before a step back. A step of four packets was believed if three of the four before it were lost, the fourth last among them. So was a step of six, after the loss of the first three of those six. Wrong samples were kept for as long as the clock was wrong.

**Cause.** By reading: only one to three true packets are there to be contradicted. They wait behind the hole that the wrong ones fill, and look like strays that came a little early.

**Fix.** [Links now carry a count](../links-carry-a-count.md), so no loss hides a step.

**Before that.** None. The rule of 314 without its demand that the link had passed the held packet leaves two of the four patterns, but then a single stray takes a true packet with it.

**Test.** The stories of `LinkStories`, and the same fault on real processes.
