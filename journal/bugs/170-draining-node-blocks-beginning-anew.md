# A retired node that still has copies to make keeps the cluster from beginning anew

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The two other disks were full, so a retired node could not hand over its packs. After `down` both folders in
service were emptied, as the manual says. `up` failed with `log_end_unknown`, and offered a salvage of the old log. At 2fe2898 the
next run was run 1.

**Cause.** Since the fix of bug 25, `NAME.draining` has `up` start the retired node (`is_left_out`, `launch/host.cpp:164`). Its
folder then is the only one with a history, and `begins_anew_without` (`launch/retirement.cpp:143`) is false for a node that
answers.

**Fix.** The supervisor ends a draining node and removes its note if every folder in service is empty, and the bookmarks show a `down` with
the node retired, or are all deleted. The start then goes on as beside any retired node, and `up` waits for that. The node's folder is left as it is. Deciding this in the
search for the log's end was rejected: the new cluster would have had the node in service, on a folder that it refuses.

**Test.** `test_beginning_anew.py`.

**Cost.** None.
