# A retired node cannot stand in at a cold start by `reinstate`

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** One of three nodes was retired. After a power cut one of the other two did not come back, and the retired
one ran. `reinstate` failed after 30 s, for want of a leader. `retire` of the dead node failed too, after 30 s or with "add
one first". Neither names the other. What works is a `retire` that fails, then `reinstate`, then `retire` again.

**Cause.** `reinstate_node` (`launch/retirement.cpp:216`) sends only `TakeBack`, and the search goes on waiting for the dead
node. `retire` sends only `GoOnWithout`, and the standby then has no second node to write to.

**Fix.** If a cold start waits for just one silent node, the bookmarks show it as one of the last two, and the retired node runs, `reinstate` also tells
the search to go on without the silent one, and says so. The search still judges the end of the log as it does after `retire`.
Since bug 303 the operator must name the silent node.

**Test.** `test_last_two_nodes.py`.

**Cost.** `reinstate` polls the status first.
