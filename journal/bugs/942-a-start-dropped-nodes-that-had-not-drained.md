# A start dropped retired nodes that had not drained

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two hosts were retired, and taken out of the file at once. Every command succeeded, and 46 of 200 records lacked samples.

**Cause.** A cold start waits for a node that the log names and the file leaves out, but passed over all retired ones. The first leader then forgot them.

**Fix.** It also waits for a dropped node that has not drained, and `status` says so. A draining node that is still in the file holds up no start, since readers wait for it (bug 941).

**Test.** The last of `test_a_draining_node_is_not_gone.py`.

**Cost.** To give up such a node, the operator must start with the old file, and retire it again.
