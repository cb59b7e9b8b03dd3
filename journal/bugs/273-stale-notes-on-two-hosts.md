# Stale notes of retirement on two hosts keep a cluster from starting

Status: fixed

**Found by** a model that wrote none of the code, as `up` waiting after a restore from before a retirement. Bug 172 fixed that for one host.

**How it showed.** Two nodes on two hosts were noted as retired, and the log had them in service. Neither was started, and no leader.

**Cause.** Each host took the other's node for one that was still to come, and might bring the page with the retirement.

**Fix.** A host starts its own awaited node whatever other hosts are awaited. If the node was retired after all, it soon counts as drained again.

**Test.** The last test of `test_a_dropped_nodes_number_can_be_used_again.py`.

**Cost.** None.
