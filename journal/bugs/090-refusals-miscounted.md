# Refusals are counted many times, or forgotten

Status: fixed

**Found by** a model that wrote none of the code, testing status and monitoring.

**How it showed.** With two etcd members frozen for 12 s, `status` counted over 4,000 refusals of 1,000 decisions. On full disks, a takeover set a count of 594 back to 0.

**Cause.** `Judge` counts a refusal at once, but `Sessions` holds it until etcd confirms the leader. The client hears nothing, and sends its decisions again. And the count reaches the log only with the next page, of which full disks get none.

**Fix.** `Sessions` counts a refusal when it holds it, and takes it off the count if the session ends before it is told. `status` leaves out those that are held, so its count never falls. Counting only on release would give the refusals at a roll to the wrong run. The value in etcd has the count whenever the head page's is out of date. A refusal is told only after a swap that has counted it, so a new leader inherits all that were told, and at most the few more that its predecessor still held.

**Test.** The first two in `test_refusal_counts.py`, and `Golden.TheValueInEtcdKeepsACountOfRefusals`.

**Cost.** Reasoned: a few bytes in etcd. While they are there, the value is of version 3, as the pages are.
