# The leader's large echo blocks its Keeps

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** With the fault of [911](911-a-large-keep-silences-a-readout-node.md) and small Keeps, accepted triggers lost their samples in about one trial of three.

**Cause.** `ReadoutRoutes::send_echo` sends 9 kB on the connection that carries the Keeps, and `awaits_echo` keeps that blocked connection open. If the builders' connections are blocked too, no Keep arrives, and the node is given up as silent.

**Fix.** That of [910](910-a-silent-readout-node-is-given-up.md), with its cost. The node may still count as silent, but accepted triggers wait for it.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_wrong_mtu_costs_no_samples_with_no_new_claims`. It did not always fail before, since a Keep may get through a builder's connection.
