# A trigger that has a number but was not yet told `accepted` loses samples in a stall

Status: open

**Found by** the project's own check of its promises, and reproduced by a model that wrote none of the code, checking a record of clients' requests.

**How it showed.** A readout process was killed, a decision was submitted, all trigger nodes were frozen, and the readout process was started again. After twice the buffer they were resumed. The client got `accepted` and `saved` together, and the samples were `overwritten`.

**Cause.** A trigger gets its number in the log before its claim reaches the readout node, and a numbered trigger cannot be refused. No claim could reach the node in time. The manual promises samples only from `accepted` on, but nothing bounds the wait for that.

**Fix.** Not tried yet. Suggested: claim first and number afterwards, so that such a decision can still be refused. A silent readout node would then hold up its triggers' numbers. The finder saw no other way.

**Test.** Expected to fail: `test_unkept_samples.py::test_a_numbered_trigger_is_complete_or_refused_after_a_stall_of_all_trigger_nodes`.
