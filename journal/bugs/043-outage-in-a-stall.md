# A long outage of the readout process in a stall lost accepted samples

Status: fixed

**Found by** models that wrote none of the code, trying the known issues and testing the samples' path. The manual had been weakened to allow it.

**How it showed.** With the builders frozen, a readout process was out for 3.2 s of a 4 s buffer, and 14 of 20 accepted triggers lost samples. With 14 million frames held, its own start took that long.

**Cause.** Only the readout process copied claimed frames.

**Fix.** The ring's writer copies as a last resort, which [holds.md](../holds.md) had rejected on paper. Its two objections:

- *The link's thread would copy twice as much.* Only when the node has failed to, and at most one hold area.
- *It would share an index with a process that may be frozen.* Only the slots are shared, and each is taken by compare-and-swap. The writer goes round them, and the node follows it and adopts what it finds. A queue of slots was dropped on paper: a writer that is killed between a stamp and its entry leaks a slot.

The node lays each module's claims out as a sorted list, which the writer searches in place. To decode the `Keep` would take each of 1,500 writers milliseconds. A note for each ring slot says where the node copied it to. It is checked against that slot's stamp, so it never needs clearing.

The soak no longer excuses this loss.

**Test.** `test_last_resort.py`, `Scenario.InAStallAReadoutProcessMayBeAwayForManyBuffers`, and `last_resort_test.cpp`, which kills both sides as they race for the same frames.

**Cost.** Reasoned: a few loads for each frame that a link writes, 4 bytes for each ring slot, and 32 bytes for each hold slot of a module. The rings' format is unchanged, so an outside source that was built before still works, without the last resort. While builders run, records still stop waiting for a node that is silent for the length of the ring, since it cannot be told from a lost machine.

Measured with all other fixes: the simulated links of `wide` take more processor time. See [the figures](../cost-of-the-fixes.md).
