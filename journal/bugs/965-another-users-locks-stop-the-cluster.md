# Another user's read locks stop the cluster

Status: open

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** A local user without credentials opened two lock files for reading, and locked them. The host's note was written no more, and a node that died was not restarted.

**Likely cause.** All may read the lock files (`note/note_file.cpp`, `launch/process_lock.cpp`), and the holder of any lock is taken for the node.

**Fix.** Not tried yet.

**Test.** `test_another_user_cannot_freeze_a_hosts_note` and `test_another_user_cannot_keep_a_node_from_starting` in `test_outsiders_cannot_stop_a_cluster.py` are expected to fail.
