# Gaps that coincided on two readout nodes were added up

Status: fixed

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** Two links of a module, on two readout nodes, dropped the same 8 ms of every 20. `livetime` said 93% dead, and the record lacked 49 to 57%. Gaps that overlap only in part were added up on one node too: 90% against 70%.

**Cause.** Each node reported only the length of its short gaps, not when they were, and the leader added the lengths. It also forgot a gap once it was logged, so a second node's later report counted again.

**Fix.** A node lists up to 32 gaps of a link in each answer, which it reads from the ring's stamps, and the leader takes their union and remembers it for a second. Beyond 32, or after a lost answer, the lengths are still added. That is nearly right for random losses, and the manual says so.

**Test.** `test_livetime_accuracy.py::test_gaps_that_coincide_on_two_readout_nodes_count_once`.

**Cost.** `LinkProgress` has a new field. Reasoned: for a link with several new gaps, a node reads up to 4,096 stamps for each answer.
