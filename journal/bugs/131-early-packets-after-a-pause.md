# A pause of the receiver let in packets that had come too early

Status: fixed

**Found by** a model that wrote none of the code, testing clients and links.

**How it showed.** A link was 500 ms ahead, and rightly dropped. After its process was frozen for a second, a complete record held its samples.

**Cause.** A packet was held against the clock when it was read, and not when it arrived.

**Fix.** The limit is taken at the packet's arrival, as the kernel noted it.

**Test.** `test_brief_wrong_clocks.py::test_packets_that_came_too_early_are_dropped_also_after_a_pause_of_their_receiver`, and `PacedLinkTest`.

**Cost.** Reasoned: if the host's clock steps ahead while packets wait for over 100 ms, they seem to have come early, and are listed as a gap.
