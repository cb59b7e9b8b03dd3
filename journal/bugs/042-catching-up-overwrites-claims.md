# A link that caught up overwrote claimed samples

Status: fixed

**Found by** models that wrote none of the code, testing the samples' path and trying the known issues.

**How it showed.** A link that was 8 s behind sent its backlog at once, and 35 of 100 accepted triggers listed it as `overwritten`. A step ahead of a simulated link's clock did the same.

**Cause.** The writer did not look at claims. They were safe only if the readout node copied first, and that assumed a ring that moves in real time.

**Fix.** Before it reuses a slot, the writer copies a claimed frame that is not held (`ring/hold_writer.h`). [The next bug](043-outage-in-a-stall.md) has the design.

**Test.** `test_last_resort.py`: the backlog, and the step ahead. `LastResort.ALinkMayRunThroughItsWholeRingAtOnce`.

**Cost.** As for the next bug.

Measured with all other fixes: the simulated links of `wide` take more processor time. See [the figures](../cost-of-the-fixes.md).
