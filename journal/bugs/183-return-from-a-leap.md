# The return from a clock's leap overwrote young samples

Status: fixed

**Found by** a model that wrote none of the code, with the simulator's [stricter rule for clocks](108-simulator-excuses.md).

**How it showed.** A readout host's clock leapt ahead by more than the ring, and was back before the readout node had looked. A decision for the
2 s before the leap then lacked 1 s of them, listed as `link_gap`, though the buffer was 10 s. Claimed samples were moved aside, and were safe.

**Cause.** A writer has two ways back. The one that forgets the leap's timestamps kept the leap's offset into the ring, so the writer went
on at an arbitrary slot instead of the oldest.

**Fix.** That way too gives the next slot to the next frame.

**Test.** `test_leap_and_return.py`, and `Scenario.TheReturnFromALeapOverwritesOnlyTheOldestFrames`.

**Cost.** Reasoned: none. A long step back now takes one of the ring's four remembered offsets.
