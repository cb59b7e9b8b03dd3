# Accepted triggers count on a node that the third cannot stand in for

Status: a limit, stated in the promises

**Found by** a model that wrote none of the code, reading the fixes.

**How it showed.** Three disks had 160, 160 and 16 MB. A trigger of 48 MB was accepted, and one of the two roomy nodes was killed. The trigger kept its samples and waited for that node.

**Cause.** `assured_room` counts what the nodes that answer now can store: with three, the room of the second roomiest. It does not allow for the loss of one of them.

**Fix.** None was made. The only one is to count on the third roomiest, and then one full or small disk of three would stop all data taking, which the cluster now survives. Such a cluster is in effect one of two nodes.

**Test.** `test_allocated_room.py` shows that the trigger is saved whole once the node is back.
