# Servers that restart in a run take an edit while the readout processes are being restarted

Status: open

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** As in bug 200, but the readout processes were dead for the 2 s of the servers' `up`, and their supervisor
then restarted them. The servers took the edit and refused the host, and the next trigger did not get a complete record. It
takes all readout processes at once, so in practice a cluster with one or two. 2fe2898 does the same.

**Cause.** `hosts_that_refuse` (`launch/ports.cpp:53`) takes a refused connection for a `down`, but rings and claims outlast
the process. By the code, a refusal at a host's proposed address also outweighs a connection at its old one
(`launch/copy_keeping.cpp:44`).

**Fix.** Not tried yet. Suggested: decide by the log and not by probes: take no edit if it ends in a run that is open and not
paused. That also removes bug 287.

**Test.** Expected to fail: `test_a_restarting_readout_node_is_not_shut_out.py`.
