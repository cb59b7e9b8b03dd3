# A leader with a builder beside it never gave way when it was cut off from the data hosts

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests.

**How it showed.** On the striped layout, with one more builder on the leader's host, that host was cut from the data hosts. Both standbys reached everything, yet none took over. Every record listed all links as `readout_unreachable` until the cut ended, also those of triggers that were `accepted` before it.

**Cause.** The leader invited a takeover only if no builder at all answered it. One builder behind the same cut was enough to make it believe that the readout nodes were out.

**Fix.** The value in etcd now names the readout nodes that are silent to the leader, and the builders that do not answer it. A standby has its builders try those nodes. It takes over once a builder that the leader lacks has had one of them in reach for 0.6 s (`Challenge`). A standby that would lose other builders in exchange waits half a buffer, so that a better one goes first.

I considered letting standbys ask the readout nodes themselves, and did not build it. A node that answers questions but whose replies to claims the leader rejects would then cause endless takeovers. So a node that only a standby reaches, and neither the leader nor any builder, is still given up, as rule R4 allows.

**Test.** `test_a_leader_with_a_builder_beside_it_gives_way_when_it_is_cut_off_from_the_data_hosts` in `tests/cluster/test_reach.py`.

**Cost.** Reasoned, not measured. While a node is silent, the value in etcd is in version 3, which a trigger node of 2fe2898 cannot read; otherwise its bytes are as before. If each trigger node lacks another data host, they take turns to lead, and triggers wait for that instead of losing samples.
