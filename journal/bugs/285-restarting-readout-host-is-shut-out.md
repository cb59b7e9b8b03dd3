# Servers that restart in a run take an edit while the readout processes are being restarted

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** As in bug 200, but the readout processes were dead for the 2 s of the servers' `up`, and their supervisor
then restarted them. The servers took the edit and refused the host, and the next trigger did not get a complete record. It
takes all readout processes at once, so in practice a cluster with one or two. 2fe2898 does the same.

**Cause.** `hosts_that_refuse` (`launch/ports.cpp:53`) takes a refused connection for a `down`, but rings and claims outlast
the process. By the code, a refusal at a host's proposed address also outweighs a connection at its old one
(`launch/copy_keeping.cpp:44`).

**Fix.** `down --keep-run` hears the run's phase from the leader anyway. If the run is open and not paused, and another host has readout nodes, it leaves a second note, and the next start
takes no edit whatever the probes say, unless readout nodes already run with it. The first server to go down still has a leader, and one server that keeps
the old file keeps the others from starting with the new one. Those go back, by the fix of bug 305. A connection at one of a host's addresses now
outweighs a refusal at the other.

Two ways were rejected. Letting the first leader decide from the log fails if the edit is what the start needs, such as a new address. Probing for longer
than the supervisor's back-off proves nothing about a supervisor that is late.

**Test.** `test_a_restarting_readout_node_is_not_shut_out.py`.

**Cost.** If every host has `down --keep-run` in a run that is not paused, an edit may wait for a plain `down`. Reasoned: a host with readout and storage nodes that
had only that, while the others had a plain `down` and start at the same moment, keeps the old file alone, and no leader starts until it has a plain `down` too.
The probes still decide if the run was paused or stopped, or if no host's `down` found a leader. A readout host can then be refused until it is restarted.
