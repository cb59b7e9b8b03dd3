# A Keep that is larger than a packet silences its readout node

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** A readout host dropped packets of over 1,500 bytes both ways for 12 s, while all 150 modules were read ten times a second. All 20 triggers that had been `accepted` before lacked its samples.

**Cause.** A Keep is both the list of claims and the leader's only question whether the node lives. Once one is lost for its size, each later one has the same changes and more (`ClaimBook::next_keep`). The node counts as silent, and is given up as in [910](910-a-silent-readout-node-is-given-up.md).

**Fix.** That of [910](910-a-silent-readout-node-is-given-up.md), with its cost. The node may still count as silent, but accepted triggers wait for it.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_wrong_mtu_costs_no_samples_beside_many_new_claims` failed before.
