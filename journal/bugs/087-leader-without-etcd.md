# A leader without etcd said that it leads

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor.

**How it showed.** With two etcd members frozen, `status` named a leader, `no_leader` did not fire, and `busy` advised a lower rate.

**Cause.** The status said "leading" from the takeover on, whatever became of etcd.

**Fix.** After 2 s without a confirmed write it says "waiting for etcd", and no longer that it leads. That is longer than an election in etcd, which needs no alarm.

**Test.** `test_true_alarms.py::test_a_leader_without_etcd_is_no_leader`.

**Cost.** None.
