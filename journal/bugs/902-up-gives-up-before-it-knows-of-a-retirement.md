# `up` fails over a retired node's disk if the log is slow to be found

Status: fixed

**Found by** `test_up_succeeds_without_the_disk_of_a_retired_node`, once, on a very busy machine.

**Cause.** `up` gave a node 2 s to start. Only the log says that a node is retired, and no trigger node had read it by then. So `up` failed, and advised retiring a node that was retired.

**Fix.** The 2 s hold for a storage node only once the trigger nodes have the log, or say that they wait for that node. Until then it gets 20 s, or half of `--timeout`, since a new cluster has no log to wait for.

**Test.** The same, with the trigger nodes paused for the first 3 s and the host's note gone.

**Cost.** In a new cluster, `up` names a storage node that cannot start up to 18 s later.
