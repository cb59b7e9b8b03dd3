# Two version 1 boards with one address are mixed, and an outside writer's timestamps are believed

Status: open

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** Two boards sent version 1 packets for one link from one address and port. A complete record had frames of both, under an alarm. And an outside ring writer stamped its samples 80 ms ahead for 0.4 s: records held samples from before their window.

**Cause.** `PacketSorter` writes the first packet for a frame at once, and the second board's contradictions never make a run. `RingWriter` has only the limit of 100 ms ahead, since `LeapWatch` is in the UDP receiver.

**Fix.** Not tried yet. Suggested: drop all of a link's packets until it has not been contradicted for a second. Apply `LeapWatch` to outside writers.

**Test.** Expected to fail: the first two in `test_doubtful_sources.py`.
