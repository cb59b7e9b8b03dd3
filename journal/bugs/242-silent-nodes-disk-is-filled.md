# A trigger is taken on the word of a silent node whose disk has been filled

Status: fixed

**Found by** the model that fixed [197](197-waiting-for-room-loses-samples.md), as what that fix left.

**How it showed.** One of two storage nodes was frozen, and its disk was filled. A trigger of 48 MB was accepted 0.3 s later, and was never saved.

**Cause.** After its wait for the allocation a trigger was taken if any node answered, by the last reports of all.

**Fix.** It is then taken only if the nodes that answer have room for it and all unsaved triggers, and is otherwise `busy`.

**Test.** `test_allocated_room.py::test_a_trigger_is_busy_if_it_needs_a_silent_nodes_disk`.

**Cost.** Availability, with only two storage nodes: while one is frozen, triggers are `busy` once they outgrow the allocated room. In a freeze of 3 s under 50 MB/s that was 2.9 s, where the stall alone refuses 1.4 s. It counts as dead time.
