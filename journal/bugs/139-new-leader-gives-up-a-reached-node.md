# A new leader gave up held samples of a node that the old leader still reached

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests.

**How it showed.** No builder reached a readout node, so ten accepted triggers waited with their samples held. The leader was killed, and the node was frozen for 2 s. All ten records listed `readout_unreachable`.

**Cause.** A new leader that had no answer within 0.3 s took the time for which the builders had lacked the node for the length of its silence. That says nothing of the old leader's own path.

**Fix.** The leader writes into the value in etcd for how long each silent node has been so. A new leader counts on from there, and gives a node up early only if that sum and the builders' word both reach the ring's length.

**Test.** `test_a_new_leader_waits_for_a_node_that_the_old_one_reached` in `tests/cluster/test_reach.py`. `test_a_new_leader_does_not_wait_again_for_a_readout_node_that_is_out` still holds the other side.

**Cost.** Reasoned, not measured. The time without a leader does not count as silence, so records may wait that much longer for a dead node. They wait a whole buffer again after etcd has formed a new cluster, or if a leader dies before it has judged the node itself.
