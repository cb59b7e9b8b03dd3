# A retirement that storage nodes have not heard of gives a false 0 single copies

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With four storage hosts, the leader's host was cut from two of them, and all other paths worked. Both were
retired. Within 2 s `status` showed them as retired, `single_copy_blobs` 0 and no alarm, and `verify` passed. The packs that those
two shared had been copied nowhere, so switching them off, as the manual then allows, left no copy of them. Without the cut all
were copied first.

**Cause.** Only the leader tells storage nodes of a retirement, and a node that has not heard counts no single copy.
`StatusPoll::count_single_copies` (`client/status.cpp:202`) asks whether the nodes have heard only if one is silent.
`note_drained_nodes` (`launch/draining.cpp:17`) believes the same 0, and so would remove `NAME.draining`.

**Fix.** A count of 0 is given only if every storage node that answers reports that it allows for each retired one. That was already in its report, but was asked for only while a node was silent.

**Test.** `test_no_single_copies_means_retired_nodes_may_go.py`.

**Cost.** The count is null for as long as a node has not heard of a retirement, or runs on a refused folder beside a retired node.
