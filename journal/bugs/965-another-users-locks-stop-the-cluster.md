# Another user's read locks stop the cluster

Status: fixed

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** A local user without credentials opened two lock files for reading, and locked them. The host's note was written no more, and a node that died was not restarted.

**Cause.** All could read the lock files, and whoever can read a file can lock it. The same held for the two folders that `up` and `down` locked, so any user could block those commands too.

**Fix.** Only what others cannot open is locked. The folder `locks` is closed to them, and `up` and `down` lock that. The locks of the note and of `in-force` are files that only the owner can read.

Another user can still take a dead node's port, or a storage node's socket name, and lock a run's folder in an archive that they can read, which makes `pluck archive` wait.

**Tests.** The last three of `test_outsiders_cannot_stop_a_cluster.py`.

**Cost.** `pluck nodes` shows processes only to the cluster's user and to root, and says so to others.
