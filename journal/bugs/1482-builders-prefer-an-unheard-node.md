# Builders were thought to prefer a node that the leader does not hear to a slow one

Status: no bug

**Found by** a model that wrote none of the code, by reading, while it sought the cause of [1480](1480-a-challenger-loses-every-swap.md).

**The guess.** Since [308](308-saved-on-an-unheard-node.md), such nodes are to be a builder's last choice. But slowness seemed to count first in `BlobWriter::choose`, so an unheard node was made to count as slow too.

**Why it was wrong.** The mutation that undid this survived. That first term tells nodes apart only for a blob that prefers the nodes which it names, and a builder's new pack names none. For it, an unheard node came last already. The change was taken out again.

**Test.** `Placement.ASlowNodeComesBeforeOneThatTheLeaderDoesNotHear` holds that order, and its mutation now swaps the two terms that decide it.
