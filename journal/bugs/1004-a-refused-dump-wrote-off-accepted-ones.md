# A refused dump wrote off accepted ones, and stayed refused

Status: fixed

**Found by** a model that wrote none of the code, testing the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** A tiny dump and five triggers waited for a paused node. One long dump was `busy`, since it lacked far more room than they took. All six lost their samples, and its retry was `busy` too.

**Cause.** Any `busy` dump counted as crowded out while only waiting dumps were open.

**Fix.** It counts only if a slot is all that it lacks, or the waiting dumps take at least its own size.

**Test.** `AbsentReadouts.AreNotWrittenOffForADumpThatWouldStillLackRoom`.

**Cost.** A dump that is larger than the waiting ones, and would just fit without them, stays refused until the wait ends.
