# A ring forgets where its claimed frames lie after two leaps

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A trigger was accepted while the builders were stalled. Its readout process was then frozen for 2 s, with a buffer of 10 s, and the host's clock twice leapt 24 s ahead and returned. The record listed all samples as `link_gap`. Before the fix of [183](183-return-from-a-leap.md) that took four leaps. With the readout process running, only unclaimed samples were lost.

**Cause.** A ring remembers four offsets, and each return now takes one, as each leap does. The claimed frames are still in the ring, but no reader can find them, and the writer moves a frame aside only when it overwrites it.

**Fix.** The writer now gives up an offset that leads to no frame, as that of a leap does once its timestamps are forgotten. If all four lead to frames, it first moves aside the claimed ones of the oldest, as if it overwrote them.

**Test.** `test_claimed_samples_outlast_two_leaps.py`, with up to five leaps.

**Cost.** Reasoned: from its fourth change of offset on, a writer reads its ring's stamps up to five times at each leap. Unclaimed frames are still lost if four later offsets are in use.
