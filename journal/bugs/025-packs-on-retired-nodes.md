# `down` and `up` left records on retired nodes

Status: fixed

**Found by** a model that wrote none of the code, following other testers' leads.

**How it showed.** Both old nodes were retired in favour of two new ones, and the cluster was restarted before all was copied.
`up` left them out, and up to 200 of 200 records read as lost.

**Cause.** `down` ignored a retired node's repair, and `up` never started one, although only they knew of those packs.

**Fix.** `down` waits for their repair too. A node that runs when it is retired gets a second note, and is started until it has no
copy left to make and no blob has a single copy. Its supervisor, or `down`, then removes the note. Waiting in `down` alone would
not cover a crash or a long repair.

**Test.** `test_retired_nodes_are_started_until_their_data_has_been_copied` in `tests/cluster/test_left_behind.py`.

**Cost.** `down` may wait its 10 s for a retired node.
