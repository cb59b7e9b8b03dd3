# A pause of the link process forgets a contest of two boards

Status: open

**Found by** a model that wrote none of the code, testing the fix of [926](926-a-like-boards-packet-is-a-complete-record.md).

**How it showed.** Two like boards sent as one link, and its link process was paused for over 1 s. Then 10 to 12 records of 1 ms were complete with the second board's samples.

**Likely cause,** by reading. `PacketSorter` ends a contest by when a packet is read, and not by when it arrived.

**Test.** None yet.
