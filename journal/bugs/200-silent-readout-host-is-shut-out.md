# Servers that restart together still take up an edit if the readout host is silent for a moment

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** As in bug 165, but the readout nodes were frozen for the 2.5 s of the servers' `up`. A network that is late at
boot would do the same. The servers put the edit in force and refused the readout nodes, and the accepted triggers were recorded
without their held samples.

**Cause.** `would_shut_out_others` (`launch/copy_keeping.cpp:31`) asks once, for 0.75 s, and takes silence for a `down`. Nothing
looks again when a readout node with the old shape turns up.

**Fix.** `down --keep-run`, which stopping the service on one host of many also does, leaves a note beside the host's copy. After it an
edit is taken only if every readout host refuses a connection, at its old or its new address, or if some node already runs with the edit.
Waiting on every silence was rejected: after a plain `down`, a dead host could then never be dropped from the file.

**Test.** `tests/cluster/test_servers_that_reboot_together_apply_no_edit.py`.

**Cost.** Reasoned: such a start takes up to 2.75 s longer. While a readout host is switched off, an edit needs a `down` without `--keep-run`.
