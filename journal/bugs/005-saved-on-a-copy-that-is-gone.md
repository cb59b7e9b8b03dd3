# `saved` was said on a copy whose node had died

Status: fixed

**Found by** a model that wrote none of the code, following up leads from other testers.

**How it showed.** Two of three storage nodes froze, so only one acknowledged the packs. It lost its disk, and then the others
thawed. All 40 triggers were `saved`, on packs that never had two copies at once.

**Cause.** When a connection closed, the writer gave up only the copies that were still on their way. One that had been
acknowledged counted for as long as the put waited for its second.

**Fix.** `HolderWatch` tells the writer when a node's word is in doubt: its connection closes, it is silent for a second, it reports
damage, or it is retired. The writer then places that node's copies of unfinished puts again. This holds for pages too. The closed
connection alone would have missed a host that loses its power, and a folder that is emptied under a running node.

**Test.** `test_a_first_copy_that_goes_while_the_second_is_awaited_is_made_again`, and
`TrueCopies.APutDoesNotEndOnACopyWhoseNodeHasGoneSince` for the three kinds of loss.

**Cost.** `StorageState` has a new field. Reasoned: a node that only restarts or freezes is sent a few blobs twice.
