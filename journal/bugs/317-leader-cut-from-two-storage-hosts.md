# A leader that is cut off from two storage hosts withholds `saved` until the cut ends

Status: fixed

**Found by** a model that wrote none of the code, testing the core under partitions.

**How it showed.** The leader's host was cut off from two storage hosts for 10 s, and still reached two others. 10 to 100 triggers from the first second heard `saved` only when the cut ended, in 6 runs of 6. Nothing was lost.

**Cause.** Both copies of their packs are on nodes that the leader doubts. The `PackMender` checks them only over the leader's own connections, and the leader does not give way, since it can store pages.

**Fix.** Since [308](308-saved-on-an-unheard-node.md), builders avoid such nodes, which left the wait in 2 runs of 6. Now a leader that withholds a record, and does not hear several storage nodes, names them in etcd. A standby takes over once one of them has answered it afterwards, provided that it hears all that the leader does.
The first idea was to go by the standby's own list of silent nodes. It was dropped: if both nodes are frozen, the standby notices that later than the leader, and its takeover might have to wait for them.

A second tester found that the fix missed a record that waits in `SecondFetch`, as it does when room is short or it has over 4,096 gaps. Those count now too.

If every trigger node is cut off from both, the records still wait.

**Test.** `test_leader_cut_from_two_storage_hosts.py`. Its last two tests force both copies onto those nodes.

**Cost.** A new field in the value in etcd, which is written only in this case, and a takeover.
