# Packs on draining nodes that started late were archived as lost

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The cluster was restarted while two retired nodes drained, and their hosts came up last. The finished volume lacked samples of 58 of 200 records, and `status`
pointed to `--accept-losses`.

**Cause.** "Retired" stood for two things: that a node takes no data, and that it has none. Readers took a second's silence of any retired node for a "no". Only the log knew which
had drained.

**Tried.** A list of the draining nodes in the orders and in each storage node's state mended it. But the leader's messages for each trigger in the scenario
`TrafficIsSmallAndADeadHostCostsOnlyItsOwnLinks` then went from 2.44 to 2.59, past its bound of 2.5, and why is not known.

**Test.** The second of `test_a_draining_node_is_not_gone.py`.
