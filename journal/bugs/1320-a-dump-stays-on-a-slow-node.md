# A dump stays on a slow storage node, and loses samples

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A dump of 25 s at 102 MB/s was accepted. Its storage node was then halted so often that it wrote 20 MB/s, or in one trial 12. All three dumps were saved incomplete, although two other nodes were sound.
The gaps that were looked at were `overwritten`. With that node at full speed the dump was complete, and so it was with the node frozen for the whole window.

**Cause,** by reading. `DumpStores::choose` leaves the first node only when a write fails. A write fails only once its node has answered nothing for up to 2 s, so a trickle of answers keeps the writer there, however far it falls behind.

**Fix.** A writer falls behind only once all 48 packs that it may have in hand wait for a node. So a node with 24 unanswered puts, the oldest for over 0.1 s, gets no more while another is less busy.
To wait until the writer is half a buffer behind would leave all 48 with the slow node.

**Cost.** Those first copies cross the network, and add to another host's disk.

**Test.** `test_a_dump_is_complete_although_its_first_node_turns_slow`, which failed in 8 runs of 8 before, and `DumpStores.GoRoundTheFirstNodeOnlyIfItCannotKeepUp`.
The first needs a machine that keeps up with its links: beside nine other clusters on four busy cores it failed 3 runs of 4.
