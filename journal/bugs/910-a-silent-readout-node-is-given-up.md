# A silent readout node is given up with the samples that it holds

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A readout node was cut off, paused or restarted for 14 s, with a buffer of 10 s. Triggers that had been `accepted` before were saved with its links as `readout_unreachable`. With the builders frozen too they were complete, so the node had the samples.

**Cause.** `ReadoutWatch::review_silences` gives a silent node up after the buffer's length, and `RecordStage::breaks_promise` then lets the gap into an accepted trigger's record. The next Keep frees the samples.

**Fix.** Triggers whose claims the node had acknowledged wait for it: see [Waiting for readout nodes](../waiting-for-readout-nodes.md).

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_cut_for_longer_than_the_buffer_costs_no_samples` failed before. The scenarios `AbsentReadouts` are new, and neither the simulator's checker nor that of the cluster tests excuses the gap any more.

**Cost.** After a readout host's death, its last triggers, `run stop`, `down` and followers of that run wait until it is back, excluded or written off. After a silent node's return, `accepted` waits for one more commit.
Each page has one byte more, and about 10 for each absent node.
