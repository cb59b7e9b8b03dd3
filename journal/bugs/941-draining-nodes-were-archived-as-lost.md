# Packs on draining nodes that started late were archived as lost

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The cluster was restarted while two retired nodes drained, and their hosts came up last. The finished volume lacked samples of 58 of 200 records, and `status`
pointed to `--accept-losses`.

**Cause.** "Retired" stood for two things: that a node takes no data, and that it has none. Readers took a second's silence of any retired node for a "no". Only the log knew which
had drained.

**Fix.** Rule S2 now excepts only drained nodes (`log/retirement.h`). The leader's orders list the draining nodes, and the storage nodes tell their clients. Every use of "retired" was
read. These now go by "drained": the search for a blob or a page, the check of copies, the last look before a release and the leader's check of it, and the monitor's audit.

At first a reader that stayed connected never heard of a change, since it sends no heartbeats. The unit test showed that, and the nodes now tell of one unasked.

Placement, repair and the counting of good copies rightly go by "retired". So does the search for the log's end, since no page after a committed retirement lies on that node.

**A wrong guess.** This fix was first held back, since the leader's messages for each trigger in the scenario `RealShape` went from 2.43 to 2.56, past its bound of 2.5. Counted by kind, it adds none.
It changes a message's size, and so what the seed does. Without it, seeds 3 to 7 gave 2.51 to 2.57 too. The leader now spreads out its questions to idle writers of dumps, which were 64 of those messages and are 8.
Seeds 2 to 7 then gave 2.37 to 2.55. With no heartbeat for a storage node that has just been asked, they give 2.37 to 2.48. So the bound still has little room.

**Test.** The first two of `test_a_draining_node_is_not_gone.py`, and `ASilentNodeThatDrainsMayHaveTheBlob`, which catches the rule's mutation.

**Cost.** Version 5 of the orders, the stamps and a storage node's state has one more list. While a draining node is out, a read of a pack that no other node has fails after five seconds
and not one, and no loss can be accepted.
