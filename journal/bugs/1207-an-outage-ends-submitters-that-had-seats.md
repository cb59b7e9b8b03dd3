# A short outage ends submitters that had seats

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of bug 963, which caused it. No release had it.

**How it showed.** 100 `pluck pulse` ran on about 116 seats. After a network outage of 3 to 8 s, up to 13 of them exited with 1, saying that the nodes had too many clients. With all seats taken, a handover did the same.

**Cause.** By reading: a client gives up a silent connection after about 2 s, and a node after up to 10 s. Until then the dead one takes a seat. A client took full nodes for as final as wrong credentials.

**Fix.** A full node is a passing state. A client that has had a leader, or has open decisions, keeps trying, as it does when there is no leader (`client/submit_client.cpp`). Other refusals by most trigger nodes still end it.

**Cost.** Such a client is not told why it waits. Dead connections still take seats until the node drops them, and a new client may get a free seat first, so decisions can be late.

**Test.** `test_a_submitter_that_has_lost_its_seat_waits_for_another` in `test_crowds_of_clients.py`.
It failed before the fix. The finder's script, which showed the bug in 4 of 5 runs, lost no submitter in 2.
