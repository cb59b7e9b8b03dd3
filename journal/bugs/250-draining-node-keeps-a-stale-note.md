# A node that a restore puts back in service is never restarted, if it was still draining

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** storage-2 was retired, and still had copies to make at `down`. A backup from before was restored. The
cluster started with the node in service, but `storage-2.retired` stayed and `storage-2.draining` went. Once killed, the node
was not restarted. `up` left it out as retired and exited with 0, while `status` listed no retired node.

**Cause.** `drop_stale_notes` (`launch/retirement.cpp:193`) looks only at the nodes that this supervisor started because the
search waited for them. A draining node is started anyway. `note_drained_nodes` (`launch/draining.cpp:29`) then ends its
draining, although the log has it in service.

**Fix.** Once there is a leader, the supervisor removes the notes of each of its draining nodes that the log has in service. Only a node that the log has
retired counts as drained.

**Test.** `test_restores.py`.

**Cost.** None.
