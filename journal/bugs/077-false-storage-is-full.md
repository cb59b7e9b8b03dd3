# A false "storage is full"

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories, and another, reproducing the journal's known issues.

**How it showed.** With two data hosts, the death of one's storage node made 0.33 s of triggers `busy`, with 75 GiB free. And one record of 154 MB made a second cluster on the same 1.5 GB filesystem refuse 151 of 200 small triggers.

**Cause.** `StorageView` counts a node that is only awaited as a live data node, and so leaves out the control hosts' nodes, but lists only usable ones. One node is left, and the assured room is 0. In the second case `RoomClaim` takes three times the need on each node, also where nodes share a filesystem.

**Fix.** The control hosts' room counts whenever fewer than two data nodes are usable.

Of a claim over 64 MiB the nodes allocate only half, and 32 MiB more. That is 1 to 1.5 times the need, and is safe since a trigger now [waits for its room](059-accepted-before-room-is-allocated.md). Repair still leaves the whole claim free.
Dividing the claim among the nodes of a filesystem was rejected, since a node can free only its own ballast, and any two may get all the packs. A cap at the hold areas would help only where one record fills them.

A neighbour is still refused while the room that is left is really allocated: with three nodes on one filesystem, up to 4.5 times a large record.

**Test.** The first two in `test_false_refusals.py`.

**Cost.** A new field in the leader's request. Reasoned: if another program fills the disks while over 32 MiB are unsaved, and the leader is replaced too, the second storing may have to wait for room.
