# Repair never gave up on a node that did not store

Status: fixed

**Found by** two models that wrote none of the code: one testing storage, and one following up leads.

**How it showed.** One node's syncs hung, or its writes of over 4 KiB failed. Then another lost its disk. A fifth of the packs
still had one copy 100 s later, although two healthy nodes had room.

**Cause.** Repair went by what a partner said of itself. A hung write did not change that, and a trial write of one block cleared
each failure at once.

**Fix.** A node with a write that has hung for 5 s tells its partners that it takes nothing. The sender also judges by results: a refused
copy, or one with no answer in 30 s, begins a spell of failure, which lasts until there has been none for 10 s. Such a partner is the
last choice for new copies, and after 30 s what it lacks goes elsewhere. Ending the spell at the first success, as a report
suggested, would not do, since small pages still succeed there.

**Test.** `test_repair_gives_up_on_a_node_that_does_not_store`, with both faults.

**Cost.** None in normal work, by reasoning.
