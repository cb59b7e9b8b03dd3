# An exclusion does not free the triggers of a node that fails to deliver

Status: fixed

**Found by** a model that wrote none of the code, testing the leader.

**How it showed.** A readout host dropped its large outgoing packets, and its module was excluded after 12 s. An accepted trigger and `run stop` still waited 40 s later. An exclusion after 2 s freed them.

**Cause.** Once the shard has given the node up, the draft lists its links as `readout_unreachable`, and `RecordStage::awaits` parks it. Neither `breaks_promise` nor `nodes_back` looks at the exclusions, and no job is left to carry them.

**Fix.** A draft waits only for links that are not excluded, and each change of the exclusions has all parked drafts looked at again.

**Test.** `test_a_readout_node_that_has_the_samples_is_waited_for.py::test_excluding_a_node_that_cannot_deliver_frees_its_triggers` failed before. `AbsentReadouts.AreNotWaitedForOnceExcluded` is new.

**Cost.** None.
