# A silent readout node is given up with the samples that it holds

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A readout node was cut off, paused or restarted for 14 s, with a buffer of 10 s. Triggers that had been `accepted` before were saved with its links as `readout_unreachable`. With the builders frozen too they were complete, so the node had the samples.

**Likely cause,** by reading. `ReadoutWatch::review_silences` gives a silent node up after the buffer's length, and `RecordStage::breaks_promise` then lets the gap into an accepted trigger's record. The next Keep frees the samples.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_a_cut_for_longer_than_the_buffer_costs_no_samples` is expected to fail.
