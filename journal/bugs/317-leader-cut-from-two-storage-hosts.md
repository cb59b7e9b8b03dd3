# A leader that is cut off from two storage hosts withholds `saved` until the cut ends

Status: open

**Found by** a model that wrote none of the code, testing the core under partitions.

**How it showed.** The leader's host was cut off from two storage hosts for 10 s, and still reached two others. 10 to 100 triggers from the first second heard `saved` only when the cut ended, in 6 runs of 6. Nothing was lost.

**Cause.** Both copies of their packs are on nodes that the leader doubts. The `PackMender` checks them only over the leader's own connections, and the leader does not give way, since it can store pages.

**Fix.** Only in part. Since [308](308-saved-on-an-unheard-node.md), builders avoid such nodes, so a second fetch goes elsewhere. The wait then showed in 2 runs of 6. By reasoning, it is left for records that were already appended when the doubt came, for all while room is short, and for later packs whose builder has no other choice. Suggested, and not tried: let a standby that hears those nodes take over.

**Test.** Expected to fail: `test_leader_cut_from_two_storage_hosts.py`. It does not always show, since a record must be awaiting its commit at the right moment.

**Cost.** None.
