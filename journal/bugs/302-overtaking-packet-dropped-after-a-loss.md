# A packet that overtakes others just after a loss is sometimes dropped

Status: fixed

**Found by** the project's own test of bug 51, in a full run of the tests.

**How it showed.** One packet of 8 samples was lost, and two later ones, 13 packets apart, changed places. The one that came early was dropped too, and listed as a `link_gap`. It did not show every time.

**Cause.** Both rules of the fix of [256](256-swapped-stray-stands-in.md). The early packet is sent 3.6 ms before its time, on a link that is not seen to be ahead, so it was dropped at once as a stray. The test passed only if its sender was over 1.6 ms late. On a link that is ahead it was dropped too, since the lost packet lay three before the one that was due, and so might have been the stray.

**Fix.** Such a packet is held. It is kept if it has simply changed places: the packet whose turn it took comes in just its turn, over three packets late, only those between them have come meanwhile, and none of those is lost. Otherwise the rules of 256 stand. On a link that is not ahead, any other packet for its place puts it out.

**Test.** `PacedLink.TwoPacketsMayChangePlacesJustAfterALoss`, which failed for both kinds of link, and two more cases in `PacedLinkTest`. `test_good_packets.py::test_a_swap_after_a_loss_in_its_frame_costs_nothing_more` passed 10 times in 10.

**Cost.** A stray passes if its true place is lost and the packet that was due is delayed to just that place, since a swap gives the same arrivals. Random stories of 4.8 million packets had 1% or 10% each of losses, strays and repeats. With delays of up to 2 packets the same numbers were kept before and after. With delays of up to 15, which cover many strays, 1,444 wrong ones were kept before and 1,446 after. Without the rule on what has come meanwhile it was 1,452.
