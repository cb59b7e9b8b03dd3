# A leftover note discarded the only node with the log

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools (another found the second case).

**How it showed.** A node was retired on one host and reinstated on another. After two disks were lost, the first host's
supervisor retired it again, and the cluster began at run 1. The same happened beside a retired node whose host had the old log
and bookmark, when the other two hosts were new.

**Cause.** The supervisor repeated a retirement from a note of any age as soon as the other folders were empty.

**Fix.** Bookmarks now list the retired nodes, and a retirement is repeated only if the latest one bears the note out. If no other
node has a bookmark, only the node's own host repeats it, and only once the node's own bookmark is deleted too, as the manual says
for beginning anew after a crash. `retire` refuses likewise, and names both ways on. Never repeating a retirement would have been
simpler, but would have broken the documented way to begin anew.

**Test.** `test_a_note_that_outlasted_its_retirement_does_not_discard_the_log` and
`test_two_new_hosts_beside_a_retired_node_do_not_begin_again_at_run_1` in `tests/cluster/test_last_two_nodes.py`.

**Cost.** Bookmarks of version 3 have one more field. A cluster that begins anew on bookmarks of version 2 needs `retire` again.
