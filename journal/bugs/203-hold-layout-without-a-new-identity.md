# The hold areas changed their layout but not their identity

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** An outside source built at 4f80566 ran with this version. The builders stalled and the readout process was frozen, so the source moved claimed frames aside. A complete record then had wrong values. So did one whose samples a cluster of 4f80566 had held, when its processes were killed and this version was started.

**Cause.** The fix of [32](032-same-window-differs.md) put the region `repeated` before the stamps and samples, which moved both by 128 bytes, and left `hold_memory_format` at 3. The identity does not cover the offsets. Those of 2fe2898 have another identity.

**Fix.** The format is now 4, so such a build's file is another file: its source moves nothing aside, and `up` [refuses](149-up-deletes-the-earlier-holds.md) while it has claims. A unit test ties the regions' offsets to the format.

**Test.** `HoldLayout.NoRegionMovesWithoutANewFormat`, and `test_an_earlier_source_holds_no_wrong_samples.py`, whose first case needs the earlier program in `PLUCK_EARLIER_RING_WRITER` and passed with it.

**Cost.** A source of such a build must be built again before it moves claimed frames aside.
