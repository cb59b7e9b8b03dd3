# One misstamped piece costs an outside source a second

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [332](332-end-of-a-delay-passes-for-a-return.md), which caused it.

**How it showed.** A source gave pieces of 10 ms, 10 ms late. One was stamped 5 ms ahead, or given again with other values. Then 960 to 970 ms were missing, and listed, in 3 runs of 3.

**Cause.** The true piece that followed contradicted the wrong one, which counted as a step back. Every run that went on from such a step was taken to be only catching up, though none of it was late.

**Fix.** A step counts only if its first packet lies wholly below the link's furthest, and on a UDP link only if that packet or a later one of the run was late.
The first fix also passed the piece that was given again, and caused [345](345-step-back-by-one-piece.md).

**Test.** `TrueClock.OneMisstampedPieceCostsAnOutsideSourceNoSecond`. The finder's case passed on real processes.

**Cost.** A piece that is given again with other values still costs a second, which is listed: it cannot be told from a step back. So does one that is stamped a whole piece or more ahead. Both are [347](347-a-whole-piece-costs-a-second.md).
