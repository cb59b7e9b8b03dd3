# `saved` was said on a node that died while the leader did not hear it

Status: fixed

**Found by** a model that wrote none of the code, testing the core under partitions.

**How it showed.** The leader was cut off from one storage node, on which a builder went on storing packs. That node then lost its disk. Three seconds later, triggers that shared those packs, or had waited with them for a readout node, were `saved` with one copy.

**Cause.** `HolderWatch` doubted a node once when it fell silent, and again when it answered. Packs that were stored in between were younger than the doubt, and so were trusted.

**Fix.** A node that the leader does not hear is doubted anew whenever a builder reports a pack on it, and at a takeover. Such packs are then not shared, and are copied before `saved`. To doubt it all the time was rejected, since nothing would be shared while any node is dead. Jobs name these nodes, and builders make them their last choice, so that the leader has little to copy.

**Test.** `test_copies_on_an_unheard_node.py`.

**Cost.** `Job` has a new field in version 3. Reasoned: a builder that has no other choice, or is of an earlier release, goes on using the node. Its samples are then fetched twice and pass through the leader, which can make triggers `busy` at high rates.
