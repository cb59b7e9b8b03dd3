# A lost packet costs the good samples after it in its frame

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** With packets of 8 samples, the loss of a frame's first cost the 56 samples after it too. After half a second in which a fifth of the IP fragments were lost, all links of a host stayed silent. Both losses were listed.

**Cause.** A frame's stamp had only a count of its samples, so it could not describe a hole. And Linux keeps incomplete packets for 30 s in 4 MB, and drops all fragments while that is full.

**Fix.** The rings and hold areas of UDP links have a mask of holes for each frame. Unused values of the stamp's count say that a frame has holes, so a whole frame is still read by one word. A frame may have as many holes as its link has channels, and at least four, because each is a gap in a message of bounded size. Only packets of under 8 samples on links of under 32 channels can reach that, and then the frame's rest is lost as before.

The package's sysctl file gives fragments 256 MB and 1 s.

Three parts have numbers of their own: [outside sources](243-outside-gap-runs-to-the-frames-end.md), [hosts without those settings](244-fragments-on-an-untuned-host.md), and [the second after a step](245-a-step-costs-a-second.md).

**Test.** `test_doubtful_sources.py::test_a_lost_packet_costs_only_its_own_samples`, `test_link_faults.py::test_lost_fragments_cost_only_their_own_packets`, and `Holes.*` for frames that the node or the writer has held.

**Cost.** Reasoned: 8 bytes for each frame of a UDP link, and a branch in each copy from a ring. The layout of other rings is unchanged. The two settings hold for all fragmented traffic of the host.
