# Two version 1 boards with one address were mixed, and an outside writer's timestamps were believed

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** Two boards sent version 1 packets for one link from one address and port. A complete record had frames of both, under an alarm. And an outside ring writer stamped its samples 80 ms ahead for 0.4 s: records held samples from before their window.

**Cause.** `PacketSorter` wrote the first packet for a frame at once, and the second board's contradictions never made a run. `RingWriter` had only the limit of 100 ms ahead, since `LeapWatch` was in the UDP receiver.

**Fix.** `RivalWatch` keeps a fingerprint of each recent frame. When frames come twice with different values, and the link has gone on between those three times, all of its packets are dropped until that has stopped for a second. The ring could not serve as the memory, since it gets nothing meanwhile. The few packets before the contest shows are still written: a second board's first packet cannot be told from the first board's next, unless every packet of every link waits for a rival.

An outside source's writer has a `LeapWatch` of its own. Such a source keeps its order, so one piece is proof of a leap or of a return, and the slack is 2 ms. Its usual lead lies in a word that only UDP used, so the rings' layout is still that of 2fe2898.

**Test.** The first two in `test_doubtful_sources.py`, `TwoBoards`, and `TrueClock`. `FalseRepeatsBetweenTruePacketsAreNoLeap` demanded that a link with a rival for every packet be written, and now has one for every tenth.

**Cost.** Reasoned: a CRC of 128 bytes for each UDP packet, and up to 64 kB for each link. A link with two boards has no samples, also if one of them is always the quicker. An outside source whose clock is stepped for good loses a second, and it must be built again to get the check.
