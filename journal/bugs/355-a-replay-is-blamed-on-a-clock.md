# A link that repeats old samples is blamed on its clock

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** After an outage, a source gave 3 s of samples again, with their true times and values. Meanwhile the alarm suggested `clock_offset_s = -5`, and `explain` gave `wrong_clock` for the outage, in 3 runs of 3. No sample was wrong.

**Cause.** `LinkWatch` takes any repeated samples for a clock that is behind.

**Fix.** [Links now carry a count](../links-carry-a-count.md). Samples whose count has been passed are repeats, and say nothing of a clock.

**Before that.** Not tried. Leaving out the repeats that agree with the ring would need a further counter there, and would miss a step back of a link whose values never change, or beyond the ring.

**Test.** `LinkDoubts.AReplayBlamesNoClock`.

**Cost.** None.
