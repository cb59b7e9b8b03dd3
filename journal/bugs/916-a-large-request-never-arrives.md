# A wrong MTU on the way in is not gone round under load

Status: open

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** A readout host dropped incoming packets of over 1,500 bytes for 12 s. At 5 kHz half of the records lacked samples, and at 100 Hz none did.

**Likely cause,** by reading. `Fetcher::fetch` cuts a request only by the size of its reply, so one with many small windows is itself larger than a packet. The leader's echo is large on its way in too, so the node is given up like one that cannot send.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_wrong_mtu_on_the_way_in_is_gone_round_with_many_small_windows` is expected to fail.
