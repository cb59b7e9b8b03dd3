# A dump stays on a slow storage node, and loses samples

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A dump of 25 s at 102 MB/s was accepted. Its storage node was then halted so often that it wrote 20 MB/s, or in one trial 12. All three dumps were saved incomplete, although two other nodes were sound.
The gaps that were looked at were `overwritten`. With that node at full speed the dump was complete, and so it was with the node frozen for the whole window.

**Cause,** by reading. `DumpStores::choose` leaves the first node only when a write fails. A write fails only once its node has answered nothing for up to 2 s, so a trickle of answers keeps the writer there, however far it falls behind.

**Fix.** Not tried, for lack of time. The writer could send packs to another node too, once it is half a buffer behind.

**Test.** `test_a_dump_is_complete_although_its_first_node_turns_slow` is expected to fail, and did in 8 runs of 8. It may also pass, since a stall of the machine can silence the node, which sends the packs elsewhere.
