# Two stragglers behind a backlog make the link drop the backlog

Status: fixed

**Found by** a model that wrote none of the code, testing the links and clients.

**How it showed.** A path held a true link's packets for 200 ms and then delivered them, the first two 3 ms after the rest. On 3 of 4 links 181 ms were missing, and listed. 2fe2898 did the same.

**Cause.** `PacketSorter::was_overtaken` asks how long the link went on below a held packet, but counted all that came since, also above it. Once two stragglers in sequence were written, every packet that had come over `reorder_s` of samples before them was dropped as misstamped.

**Fix.** A packet is not overtaken if one that lies within `reorder_s` below it had come before it, nothing there is missing, and it came no earlier than the link's pace. Of 2,000 random stories of stalls, stragglers and jitter, 78 lost over 100 ms, and now none loses a packet.

A first attempt without the last two conditions kept more strays in 35 of 4,000 stories with strays and losses. With them 2 do. In both the backlog covers a leap ahead, and just the same strays are kept if the stragglers are left out.

**Test.** `ReorderingPath.StragglersBehindABacklogCostNothing`. The finder's case lost nothing on real processes.

**Cost.** Reasoned: up to 16 bytes for each packet in `reorder_s`. The backlog is still dropped, and listed, if a packet within `reorder_s` of the stragglers is lost too, or if they are longer than `reorder_s` in a row.

**Later.** [Links now carry a count](../links-carry-a-count.md), and no true packet is dropped for its order unless its hole has been given up. That ends the cost above. The test is now `LinkStories`.
