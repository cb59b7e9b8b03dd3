# A second ring writer took the rings while the cluster was down

Status: fixed

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** After `down`, a second source was not refused, and the first one ended.

**Cause.** The writer's lock was on the rings' file, which `down` deletes.

**Fix.** A source also binds an abstract socket that is named for its rings' folder, and keeps it for life. A lock file was dropped on paper: in `/dev/shm` it would be deleted or left behind, and `cluster.dir` may not be mounted yet. Anyone can bind such a name, so a holder counts only if it is the same user.

**Test.** `test_good_packets.py::test_a_second_source_is_refused_also_while_the_cluster_is_down`.

**Cost.** None, by reasoning. Sources in different network namespaces have only the file's lock.
