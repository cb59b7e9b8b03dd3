# Servers that restart together still take up an edit if the readout host is silent for a moment

Status: open

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** As in bug 165, but the readout nodes were frozen for the 2.5 s of the servers' `up`. A network that is late at
boot would do the same. The servers put the edit in force and refused the readout nodes, and the accepted triggers were recorded
without their held samples.

**Cause.** `would_shut_out_others` (`launch/copy_keeping.cpp:31`) asks once, for 0.75 s, and takes silence for a `down`. Nothing
looks again when a readout node with the old shape turns up.

**Fix.** None yet. Suggested: Tell a refused connection (down) from no answer, and keep the last copy or wait on the latter. Or
take no edit after `down --keep-run` with an unpaused run.

**Test.** `tests/cluster/test_servers_that_reboot_together_apply_no_edit.py`.
