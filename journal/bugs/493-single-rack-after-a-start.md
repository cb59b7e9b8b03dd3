# `single_rack` shows for a moment after a start

Status: fixed

**Found by** a model that wrote none of the code. After racks were set on stored data and repair had spread it, `down` and `up` raised the alarm for 40 copies for about 2 s. The files showed none.

**Cause.** A node starts from the partner in the segment's entry, which is the old one in its own rack, and counted that as a finding. Only one of the two is told of the third copy. The other found it by starting to move the blob, which also counted as a missing copy.

**Fix.** A node first asks the one that the blob would go to. The blob counts, and is moved, once that node lacks it or is silent. Until then the count is unknown.

**Test.** `Racks.OldPacksGainOneCopyWhenRacksAreFirstSetAndNoneAtLaterStarts` and `Racks.OldPagesSpreadOverThreeRacks` watch every node's counts from the moment of the start.
