# An early host with only trigger nodes still keeps the old addresses alone

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** As in bug 249, with an edit of one address, and an early host that has trigger nodes and no etcd node.
Every `up` exited with 0, and no leader started. At 2fe2898 a leader starts.

**Cause.** The entry of bug 249 says that a standby tells its addresses, but 7893fac has no such change
(`trigger/trigger_node.cpp:165`). Its test passes because the control host has etcd nodes, which now answer.

**Fix.** A standby tells its addresses.

**Test.** `test_hosts_agree_on_any_edit.py`, whose control host now has only trigger nodes.

**Cost.** None.
