# A cut list of gaps hides a dump's first pass

Status: fixed

**Found by** the author of the fix of [1301](1301-a-second-pass-hides-a-dumps-samples.md), of which it is the rest.

**How it shows.** As in 1301, if that host has more gaps than its part of a record can list. The record is incomplete in any case, and the samples stay in their packs.

**Cause.** Readers then take the gaps from the manifests, all together. Only the readout node knows how to take one writer's packs out of another's gaps.

**Fix.** Readers now do so too, with the same `WriterOverlaps`, for each cell whose manifests can all be read. A node whose list is cut, and whose writers overlap, lists only one sample of each window, and leaves the rest to them.
Records that were saved before keep the gaps that the log lists.

**What remains,** by reading. If a disk is lost as well, the mended chain may list both passes in one manifest, and nothing then tells whose gap it is. After a second reboot, a pass that another has covered wholly is not joined.

**Tests.** `Dump.KeepsWhatTheFirstPassHadThoughItsListOfGapsIsCut`, which was expected to fail, and `DumpTest.ACutListOfGapsGetsOnlyThoseThatBothPassesHave`.
