# Builders prefer a node that the leader does not hear to a slow one

Status: fixed

**Found by** a model that wrote none of the code, by reading, while it sought the cause of [1480](1480-a-challenger-loses-every-swap.md).

**Cause.** Since [308](308-saved-on-an-unheard-node.md), such nodes are to be a builder's last choice. But slowness counted first, and on a crowded machine most nodes have lately been slow.
A slow node costs milliseconds. An unheard one costs a second fetch, a copy through the leader or a takeover.

**Fix.** An unheard node counts as slow too, and so comes after the slow ones. What that gains by itself was not measured.

**Test.** `Placement.ASlowNodeComesBeforeOneThatTheLeaderDoesNotHear`.
