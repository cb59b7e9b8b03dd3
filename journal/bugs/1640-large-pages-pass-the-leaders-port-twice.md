# Most large pages passed the leader's port twice

Status: fixed

**Found by** a model that wrote none of the code, by reading. It cost only room at the port, and no release has it.

**How it showed.** With a storage node on each of three control hosts, 60 large pages put 99 copies through the leader's port. [The design](../the-leaders-port.md) counts on 60.

**Cause.** The choice of a holder asked `StorageView::is_local`, which only a builder's view knows. So a third of the pages were passed on by the node beside the leader, through the same port. Another third went to both other hosts first, and came back in. The test's writer had no storage node on its host.

**Fix.** A trigger node's store knows the nodes on its host. While large pages follow each other, one of those is among the first two, unless it is slow, and it neither passes a page on nor fetches one. Small pages are placed as before.

**Test.** `Placement.EachOfAStreamOfLargePagesPassesTheLeadersPortOnce`.
