# A cut list of gaps hides a dump's first pass

Status: open

**Found by** the author of the fix of [1301](1301-a-second-pass-hides-a-dumps-samples.md), of which it is the rest.

**How it shows.** As in 1301, if that host has more gaps than its part of a record can list. The record is incomplete in any case, and the samples stay in their packs.

**Cause.** Readers then take the gaps from the manifests, all together. Only the readout node knows how to take one writer's packs out of another's gaps.

By reading, the same happens if another host's list is cut, or if a disk is lost as well and the mended chain lists both passes in one manifest. After a second reboot, a pass that another has covered wholly is not joined.

**Not tried.** Readers could use `WriterOverlaps` on each cell's manifests.

**Test.** `Dump.KeepsWhatTheFirstPassHadThoughItsListOfGapsIsCut` is expected to fail.
