# A brief leap ahead within a stall costs a second

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [343](343-a-late-copy-undoes-a-step.md), which caused it.

**How it showed.** A path stalled for 120 ms, and within that the link's clock was 30 or 60 ms ahead for 20 ms. Then 831 or 861 ms were missing, and listed, in 3 runs of 3.

**Cause.** The stall covered the leap, so it was believed. The true packets went on in sequence below it, and on meeting the wrong ones counted as a step back, which no skip undid.

**Fix.** A packet that is in sequence is no step. This is the finder's patch. In its trial, of 2,014 random stories of a leap beside a delay, those that lost over 50 ms more than before 343 fell from 93 to 23.

**Test.** `PacedLinkTest.ABriefLeapInAStallCostsNoSecond`.

**Cost.** In that trial 13 stories kept more wrong packets than without the patch, and 33 fewer. A leap that a delay covers is believed either way.
