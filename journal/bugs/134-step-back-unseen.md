# A step back went unseen beside a loss or repeats

Status: fixed

**Found by** a model that wrote none of the code, testing clients and links.

**How it showed.** A link was seven packets behind for 0.4 s, and records held those samples. Either all packets came twice, or one had been lost just before.

**Cause.** It took four contradictions with nothing between them. A repeat, or a packet whose place the ring lacked, began the count again.

**Fix.** Repeats and stragglers leave the run as it is. It is made of all packets in sequence behind the link, of which one must contradict the ring or a held packet. A packet that continues it is dropped even where it would fill a hole.

**Test.** `test_brief_wrong_clocks.py::test_a_brief_step_back_is_seen`, and `Misstamping.AStepBackIsSeenWhereverAPacketWasLostBeforeIt`.

**Cost.** None, by reasoning. A step whose very first packet is stamped as the lost one still gives that one packet, as the manual says.
