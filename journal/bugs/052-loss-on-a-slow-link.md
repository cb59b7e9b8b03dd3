# On a link with long packets, one loss cost the next two

Status: fixed

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** With a packet every 0.82 s, one loss gave 12,000 samples `not_arrived` instead of a gap of 4,096.

**Cause.** The packet after a hole waited for a further one to confirm its timestamp, and the link counted as stalled meanwhile.

**Fix.** A packet of over 125 ms that comes within half its length of when it is due needs no confirmation, and is written after `reorder_s`.

**Test.** `test_good_packets.py::test_a_loss_on_a_link_with_long_packets_costs_only_that_packet`.

**Cost.** Reasoned: such a packet is believed if it is stamped too late and is also delayed by just as much.
