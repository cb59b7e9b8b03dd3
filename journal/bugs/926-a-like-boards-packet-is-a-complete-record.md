# Complete records have a second board's samples

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** Two boards sent as one link, with the same address, port, number, boot and count. Seconds after the clash was known, records of 1 ms were complete with the second board's samples.

**Cause.** `PacketSorter::put` still writes whichever packet comes first, and only keeps packets from adjoining. So a window within one packet is complete.

**Fix.** Nothing is written from the second contradiction within a second until a second after the last. The ring then has nothing to compare with, so the sorter remembers a checksum of one sample of each packet.

**Test.** `test_a_complete_record_has_one_source.py::test_no_complete_record_has_a_like_boards_samples_once_the_clash_is_known`, and two tests of `SorterTest`.

**Cost.** All of the link's samples while both boards send, where it was half of them. Nobody could tell whose that half was.
