# A wrong MTU on the way in is not gone round under load

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** A readout host dropped incoming packets of over 1,500 bytes for 12 s. At 5 kHz half of the records lacked samples, and at 100 Hz none did.

**Likely cause,** by reading. `Fetcher::fetch` cuts a request only by the size of its reply, so one with many small windows is itself larger than a packet. The leader's echo is large on its way in too, so the node is given up like one that cannot send.

**Fix.** Connections to such a host now have [small packets](../small-packets-on-a-narrow-path.md), so requests of any size arrive. In the finder's case all 75,191 records were complete.

**Test.** `test_a_wrong_mtu_on_the_way_in_is_gone_round_with_many_small_windows`, and `test_a_host_with_a_wrong_mtu_is_named_and_works_with_small_packets_until_it_is_mended` for each direction.

**Cost.** One more short connection whenever a host is reached again.
