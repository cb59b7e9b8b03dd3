# A node that was retired 16 starts ago cannot stand in for a dead one

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of cold starts, retirement and export.

**How it showed.** One of three nodes was retired, the cluster was started 16 times, and one of the other two died. With the
retired node running, `reinstate` failed after 30 s and nothing could be saved. No alarm named the retired node. It worked at
2fe2898, and works after two starts.

**Cause.** Since the fix of bug 16 such a folder is refused (`storage/orders_keeper.cpp:18`) until a cold start has adopted it,
and a cold start waits for the dead node.

**Fix.** At a `reinstate` each trigger node asks that node for its stamp and looks it up in the log, with the same proof as a cold
start. A stamp that is found counts as adopted, for writing pages and in the leader's orders. It is not logged, since no page can be
written until then, and the folder soon has a new stamp. Keeping the stamp adopted across cold starts was the first idea. But a start
does not hear a retired node, which may have run in any era since, so it cannot know which stamp to keep.

**Test.** `tests/cluster/test_last_two_nodes.py`, with a leader that lives and one that dies with the storage node. It takes over
a minute, for its 16 starts.

**Cost.** Reasoned: a few reads of pages at such a `reinstate`.
