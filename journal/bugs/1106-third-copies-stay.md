# The copies that replaced a silent node's stay when it is back

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** One of three storage nodes was paused for 45 s with the disks 60% full. The others went to 84%, and half of the next decisions were refused.

**Cause.** Repair copies all of a silent node's packs, and never deletes a copy too many.

**Fix.** Repair says whose copy a pack stands in for, and the receiver writes such *substitutes* to segments of their own, for each volume and absent node. A mark in the salt tells them after a restart, so no stored format changes.
Once a second the `SurplusSweeper` asks about one such segment. It goes once, for every pack in it, both first holders have read a good copy and have taken each other as partners again. They must be in service, in different racks, and on different disks.

Only substitutes are deleted, and none is evidence. So two nodes that delete at once cannot count on each other, and need no lock. A mark that a node sets while it asks would allow any copy to go, but segments would then have to be rewritten.
`CheckBlob` would not do as the question: a refused or retired folder answers it too, and the holder that still watched the substitute would send it again.

**Cost.** Two new messages. A substitute takes four reads to free. While a node stays out, the others read one pack a second for this. Third copies from late writes, and those of dumps that were open, still stay until their run is freed.

**Test.** `test_an_outage_of_a_storage_node_takes_no_room_for_good`, and `surplus_test.cpp`. The simulator allows such a deletion only if two other disks have copies that are no substitutes.
