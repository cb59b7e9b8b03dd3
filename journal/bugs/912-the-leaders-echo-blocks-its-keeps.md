# The leader's large echo blocks its Keeps

Status: open

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** With the fault of [911](911-a-large-keep-silences-a-readout-node.md) and small Keeps, accepted triggers lost their samples in about one trial of three.

**Likely cause,** by reading. `ReadoutRoutes::send_echo` sends 9 kB on the connection that carries the Keeps, and `awaits_echo` keeps that blocked connection open. If the builders' connections are blocked too, no Keep arrives, and the node is given up as silent.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_wrong_mtu_costs_no_samples_with_no_new_claims` is expected to fail. It is not strict: a Keep may still get through a builder's connection, and no way was found to block them all for certain. With large packets dropped both ways, the node never fell silent in this test.
