# A false "storage is full"

Status: open

**Found by** a model that wrote none of the code, checking recorded histories, and another, reproducing the journal's known issues.

**How it showed.** With two data hosts, the death of one's storage node made 0.33 s of triggers `busy`, with 75 GiB free. And one record of 154 MB made a second cluster on the same 1.5 GB filesystem refuse 151 of 200 small triggers.

**Cause.** `StorageView` counts a node that is only awaited as a live data node, and so leaves out the control hosts' nodes, but lists only usable ones. One node is left, and the assured room is 0. In the second case `RoomClaim` takes three times the need on each node, also where nodes share a filesystem.

**Fix.** Not tried yet. Suggested: count control nodes whenever fewer than two data nodes are usable. Divide a claim among nodes that share a filesystem, and cap it at the hold areas.

**Test.** Expected to fail: the first two in `test_false_refusals.py`.
