# A readout node whose answers are late is given up

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** A readout host sent at 1 Mbit/s for 30 s, through a queue of 1.5 MB. Accepted triggers were saved as `readout_unreachable`. With a queue of 256 kB they were complete.

**Cause.** The host's packs and replies fill its queue, and are sent again after each timeout. The node's answers wait behind them for longer than the buffer, so it is given up as in [910](910-a-silent-readout-node-is-given-up.md).

**Fix.** That of [910](910-a-silent-readout-node-is-given-up.md), with its cost. The node may still count as silent, but accepted triggers wait for it.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_very_slow_port_costs_no_samples` failed before.
