# Packets that overtook others were dropped

Status: fixed

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** On a link whose clock was 20 ms ahead, each packet that overtook others was dropped as misstamped. After a loss, so was one that changed places with a packet of the same frame.

**Cause.** A lone packet ahead of the host's clock counted as a leap. And the sorter asked the ring whether the packet whose turn another took had come, but the ring also lacks the rest of a frame after a loss.

**Fix.** A packet that is early by no more than `reorder_s` is held. It is used only if the packet whose turn it took comes too, and no leap follows. The sorter keeps its own list of holes.

**Test.** `test_good_packets.py`, and `PacedLinkTest`.

**Cost.** None, by reasoning.
