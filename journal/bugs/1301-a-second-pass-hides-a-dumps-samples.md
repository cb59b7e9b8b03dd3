# A gap in a second pass hides a dump's samples of the first

Status: open

**Found by** a model that wrote none of the code, while it traced a seed of [bug 720](720-fresh-seeds-fail.md).

**How it shows.** A readout host reboots during a dump, and its clock goes back, so its links come by the same times again. A link misses some of those before the writer has found its earlier manifests.
The record lists them as `link_gap`, and readers leave them out, though a pack of the first pass has them. The record would be incomplete in any case (R2).

**Cause.** While it searches, the writer stores all times that the new rings have used, with their gaps. A record's gaps are those of all its manifests together.

**Not tried,** for lack of time. The writer could put off its gaps until the search has ended, as it does with the times that the rings never had.

**Test.** `Dump.KeepsWhatTheFirstPassHadAndTheSecondMissed` is expected to fail.
