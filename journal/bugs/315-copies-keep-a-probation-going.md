# Copies of packets keep a probation going, or end it wrongly

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A link's clock stepped 50 ms ahead and stayed, on a path with 1 ms of jitter that doubled each packet. None of its samples was kept for as long as that went on. And while a clock was 48 ms ahead, late copies of 20 dropped packets came at the old pace, counted as a return, and were written.

**Cause.** A probation knew only timestamps and arrivals, by which four copies in a row are a step back. The fix of [267](267-repeats-keep-a-probation-from-ending.md) undoes that only if the very next packet is in sequence and at the best pace.

**Fix.** As the finder proposed: in a probation the sorter remembers the checksums of 1,024 packets, and drops an exact copy before it is judged. A packet with the same values as the one before it is not remembered, or a board with constant values could not be seen to go back.

**Test.** `ReorderingPath.CopiesDoNotKeepANewTimeFromBeingBelieved` and `PacedLinkTest.LateCopiesOfDroppedPacketsAreNoReturn`. On real processes, `test_a_new_time_is_believed_beside_doubled_packets.py`.

**Cost.** A checksum for each packet of a probation, and 24 kB for a link that has had one. Reasoned: a board whose values follow from its timestamps, as a test pattern's may, is not seen to return from a short leap ahead, and loses up to a second more.
