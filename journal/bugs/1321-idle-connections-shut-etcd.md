# Idle connections use up etcd's descriptors

Status: open

**Found by** a model that wrote none of the code, checking what [34](034-idle-connections.md) left.

**How it showed.** Each etcd member was limited to 512 open files, and got 600 silent connections at its port for clients. Triggers were still saved, and a takeover took 0.7 s.
But once the trigger nodes had restarted, none led in 25 s, and `status` called all members silent. Without those connections a trigger was saved 0.2 s after that restart.

**Cause.** Those ports are etcd's own, and it keeps a connection that never begins its handshake. That takes no credentials.

**Fix.** Not tried, for lack of time. The etcd node could take the connections through `net/strangers.h`, and pass them on, at the cost of a hop in each commit.

**Test.** `test_idle_connections_to_etcd.py` is expected to fail.
