# A stray that overtakes its neighbour is written in the place of a lost packet

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** One packet was stamped six packets (19 ms) ahead, and changed places with the one before it. The true packet for that timestamp was lost. A complete record had the stray's samples, though they had come 19 ms before their time by the host's clock. Without the swap there is a gap. A stray that is a second copy of a good packet gets in too. `pluck send-links --misstamp 0.1 --loss 0.1 --reorder 0.2 --duplicate 0.1` put 576 wrong samples into 5 s of four links, with the default `reorder_s` (there perhaps by way of [255](255-strays-at-the-start-shut-a-link-out.md)) and with 0.2.

**Cause.** A packet that is ahead by up to `reorder_s` and three packets is only a suspect (`ring/leap_watch.cpp:82`). It is dropped if the packet that was due when it came never comes (`came_instead_of`, `link/packet_sorter.cpp:178` and 353). After a swap that is its neighbour, which does come. A link whose clock is ahead and whose other packets are all delayed could give the same packets, but then too without the swap.

**Fix.** A packet that skips past its host's clock may have overtaken others only if its link's usual pace is ahead of that clock. On other links it is dropped at once, which also keeps out a stray copy of a good packet. On a link that is ahead, it is dropped if any packet from three before the one that was due up to its own place never comes.

**Test.** `test_a_swapped_stray_does_not_stand_in_for_a_lost_packet.py`, and two cases in `PacedLinkTest`.

**Cost.** Reasoned: a true packet that comes earlier than all others of the last second, and before its host's time, is listed as missing in those cases. On a link that is ahead, a stray copy whose true place is lost gives the same arrivals as a packet that overtook others, and is taken for one.
