# A brief leap ahead within a stall costs a second

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [343](343-a-late-copy-undoes-a-step.md), which caused it.

**How it showed.** A path stalled for 120 ms, and within that the link's clock was 30 or 60 ms ahead for 20 ms. Then 831 or 861 ms were missing, and listed, in 3 runs of 3.

**Cause.** The stall covered the leap, so it was believed. The true packets went on in sequence below it, and on meeting the wrong ones counted as a step back, which no skip undid.

**Fix.** [Links now carry a count](../links-carry-a-count.md), so the leap costs only its own samples.

**Before that.** Tried, and undone. A packet that was in sequence was taken for no step, and the finder's case passed. Another tester then had a clock step back onto a lost packet as a delay ended,
and about 6,995 of 7,000 samples were of the wrong time, in 3 runs of 3. That is worse than a listed gap. Asking for four trusted packets in sequence passed both cases, but by reasoning four losses in a row defeat it.

**Test.** The stories of `LinkStories`, and the same fault on real processes.

**Cost.** None.
