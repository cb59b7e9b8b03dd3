# Complete records have a second board's samples

Status: open

**Found by** a model that wrote none of the code, testing links.

**How it showed.** Two boards sent as one link, with the same address, port, number, boot and count. Seconds after the clash was known, records of 1 ms were complete with the second board's samples.

**Likely cause,** by reading. `PacketSorter::put` still writes whichever packet comes first, and only keeps packets from adjoining. So a window within one packet is complete.

**Test.** `test_a_complete_record_has_one_source.py::test_no_complete_record_has_a_like_boards_samples_once_the_clash_is_known` is expected to fail.
