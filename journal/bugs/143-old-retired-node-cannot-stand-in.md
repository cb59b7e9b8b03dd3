# A node that was retired 16 starts ago cannot stand in for a dead one

Status: open

**Found by** a model that wrote none of the code, trying the fixes of cold starts, retirement and export.

**How it showed.** One of three nodes was retired, the cluster was started 16 times, and one of the other two died. With the
retired node running, `reinstate` failed after 30 s and nothing could be saved. No alarm named the retired node. It worked at
2fe2898, and works after two starts.

**Cause.** Since the fix of bug 16 such a folder is refused (`storage/orders_keeper.cpp:18`) until a cold start has adopted it,
and a cold start waits for the dead node.

**Fix.** Not tried yet. Suggested: a cold start keeps a retired node's last stamp adopted, or the leader looks the stamp up at a
`reinstate`. At least `reinstate` should name the refusal and the way on.

**Test.** Expected to fail: `test_late_reinstatement.py`. It takes over a minute, for its 16 starts.
