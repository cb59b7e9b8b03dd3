# A link that repeats old samples is blamed on its clock

Status: open

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** After an outage, a source gave 3 s of samples again, with their true times and values. Meanwhile the alarm suggested `clock_offset_s = -5`, and `explain` gave `wrong_clock` for the outage, in 3 runs of 3. No sample was wrong.

**Cause.** `LinkWatch` takes any repeated samples for a clock that is behind.

**Fix.** Not tried. Leaving out the repeats that agree with the ring would need a further counter there, and would miss a step back of a link whose values never change, or beyond the ring.

**Test.** Expected to fail: `test_a_replay_is_no_wrong_clock.py`.

**Cost.** None.
