# A burst makes the sorter give up a hole at once

Status: fixed

**Found by** a model that wrote none of the code, testing links.

**How it showed.** A path delivered 0.2 s of packets at once, with the first one last. That one was dropped, though it was overtaken by far less than `reorder_s`.

**Cause.** `PacketSorter::hold` gives a hole up once it holds three times `reorder_s` of samples and 256 KiB, however briefly they have waited.

**Fix.** That many bytes end the wait only if the packets have also been arriving for `reorder_s`, by the kernel's times. A burst is bounded by the ring's length.

**Test.** `test_sound_packets_become_part_of_the_record.py::test_a_packet_may_be_overtaken_within_a_burst`.

**Cost.** The link process may hold what arrives within `reorder_s` after a hole.
