# Gaps that coincide on two readout nodes are added up

Status: open

**Found by** a model that wrote none of the code, reproducing the journal's known issues.

**How it showed.** Two links of a module, on two readout nodes, dropped the same 8 ms of every 20. `livetime` said 93% dead, and the record lacked 49 to 57%. Gaps that overlap only in part are added up on one node too: 90% against 70%.

**Cause.** Each node reports only the length of its short gaps, not when they were, and the leader adds the lengths.

**Fix.** Not tried yet. Suggested: send a coarse bitmap with each length.

**Test.** Expected to fail: `test_livetime_accuracy.py::test_gaps_that_coincide_on_two_readout_nodes_count_once`.
