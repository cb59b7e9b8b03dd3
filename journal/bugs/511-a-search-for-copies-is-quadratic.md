# A search for copies is quadratic in the storage nodes

Status: open

**Found by** a profile of the leader on [ten racks](../ten-racks.md), just after a lost rack was given up. Over half of the sequencing thread was reading the clock and in `BlobReader`. 262,000 triggers were refused as `busy`. No answer was wrong.

**Cause,** from reading the code. Once a named node has failed, a search asks all nodes. Each of their answers calls `advance`, which goes through all nodes again, and reads the clock several times for each.

**Changed.** Only a named node's answer advances the search, and nodes that lack the blob cost no reading of the clock. Each search still asks every node.

**Measured** on [ten racks](../ten-racks.md#with-the-cheaper-search) again, in three trials at 100 kHz. The leader did not stall, and refused nothing when it gave up the rack. `BlobReader` was 6% of the sequencing thread in the six seconds around that, 9% in the worst of them, and 0.2% afterwards.

**What is left.** Triggers that needed no lost or slowed host had a p99 of 394, 254 and 321 ms, where the aim is 250. In the worst second, as the rack was given up, it was 520, 373 and 495 ms. The search no longer leads the profile: taking the shards' reports does.

**A wrong guess** was that the triggers which waited for the rack are logged all at once. `CatchUpQueue` lets them go at half again the rate at which they came, or faster if they cost little. The leader then still does up to two and a half times its usual work, which may be the cause.

**Test.** `SearchCost.GrowsInProportionToTheNodes` counts a search's readings of the clock among 20 and 200 nodes. `SearchCost.APackThatHasLostOneCopyConcernsFewNodes` is expected to fail, since it counts 199 questions. That is the needless work that is known. It has not been shown to be the cause of the p99.
