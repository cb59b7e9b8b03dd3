# A host that was rebooted in a run took an edited address into use

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `down --keep-run` and `up` with an edited `address`, `up` exited 0, nobody reached the readout
node, and 10 of 10 records lacked its samples.

**Cause.** A starting host compared only the configuration's shape with the cluster's, and that has no addresses.

**Fix.** The leader also tells which addresses it uses. A host whose file has others takes the logged configuration, if
that has the leader's. Adding addresses to the shape was rejected: the shape is stored, and clients may know the hosts
by other addresses. Following the log alone was rejected too, since its addresses are stale after a renumbering that no
clean `down` went before.

**Test.** `tests/cluster/test_restarts_in_a_run.py`.

**Cost.** One more field in a message of version 3.
