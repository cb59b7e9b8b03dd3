# Joined packets that are queued when joining ends count as damaged

Status: open

**Found by** a model that wrote none of the code, testing what Pluck depends on.

**How it showed.** A link process was held up for 200 ms, in which the first joined burst with packets of two links came. The sound bursts behind it were dropped as damaged.

**Likely cause,** by reading. At such a burst `UdpReceiver::receive_batch` clears `UDP_GRO` on every socket. Linux tells the size of joined packets only while that is set, so each burst that is already queued is read as one long packet.

**Test.** `test_sound_packets_become_part_of_the_record.py::test_queued_packets_outlast_the_first_burst_of_two_links` is expected to fail.
