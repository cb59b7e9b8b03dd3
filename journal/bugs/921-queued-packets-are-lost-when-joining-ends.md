# Joined packets that are queued when joining ends count as damaged

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck depends on.

**How it showed.** A link process was held up for 200 ms, in which the first joined burst with packets of two links came. The sound bursts behind it were dropped as damaged.

**Cause.** At such a burst `UdpReceiver::receive_batch` clears `UDP_GRO` on every socket. Linux tells the size of joined packets only while that is set, so each burst that is already queued is read as one long packet.

**Fix.** Once joining has ended, a datagram that begins with a sound, shorter packet is cut at that packet's length. To empty the queues first was rejected on paper, since a burst can come between the last read and the switch.

**Test.** `test_sound_packets_become_part_of_the_record.py::test_queued_packets_outlast_the_first_burst_of_two_links`.

**Cost.** One look at each datagram's header, and only after joining has ended.
