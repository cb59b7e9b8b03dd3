# The note of a node that was retired and dropped keeps the cluster from starting when a node is added

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** storage-3 was retired and taken out of the file. Later a fourth node was added as the manual says. `up` left it
out as retired, no leader started ("waiting for storage-3"), and `up` failed at its timeout. At 2fe2898 the cluster started, with
the node still retired. Restoring a backup from before a retirement ends the same way, and there `pluck retire` leads to a
needless `salvage`.

**Cause.** Since the fix of bug 81 the log forgets a dropped node's retirement, but `DIR/storage-3.retired` stays (`is_left_out`,
`launch/host.cpp:164`), and a cold start waits for every node that the log has not retired.

**Fix.** A standby says which nodes its search for the log's end waits for, once it has read a page. If those are all left out by
notes, the supervisor starts its own, as draining nodes. Once there is a leader, it removes the note of each that the log has in
service. Removing the notes of dropped nodes was the first idea, but misses a restored backup and a host that was dropped whole.
Notes on two hosts are bug 273.

**Test.** `test_a_dropped_nodes_number_can_be_used_again.py`.

**Cost.** A field in `TriggerStatus`, in version 3.
