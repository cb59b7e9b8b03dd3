# An outside source's piece that is wrong by a whole piece costs a second

Status: fixed

**Found by** two models that wrote none of the code, trying the fixes of [332](332-end-of-a-delay-passes-for-a-return.md) and [345](345-step-back-by-one-piece.md). It is their price.

**How it showed.** A source gave pieces of 10 ms. One that was given again with other values cost 960 ms, and one that was stamped 10 or 20 ms ahead at least 820 ms, in 3 runs of 3 each. The gaps were listed.
Since the fix of [348](348-a-loss-undoes-a-step-back.md), so does a piece that is stamped back and also overlaps the one before: 1 s in 6 runs of 6, and 2.85 s if the source also repeats pieces.

**Cause.** A whole piece is contradicted, which counts as a step back, and no skip undoes it.

**Fix.** [Links now carry a count](../links-carry-a-count.md). A piece with a wrong timestamp costs only itself.

**Before that.** The first fix of [342](342-one-piece-costs-a-second.md) passed the repeated piece, and let in the wrong samples of 345, whose packets are the same. For the piece that is stamped ahead, the skip just before
could be taken off the step. That was not tried.

**Test.** The stories of `LinkStories`, and the same fault on real processes.

**Cost.** None.
