# Refusals are counted many times, or forgotten

Status: open

**Found by** a model that wrote none of the code, testing status and monitoring.

**How it showed.** With two etcd members frozen for 12 s, `status` counted over 4,000 refusals of 1,000 decisions. On full disks, a takeover set a count of 594 back to 0.

**Cause.** `Judge` counts a refusal at once, but `Sessions` holds it until etcd confirms the leader. The client hears nothing, and sends its decisions again. And the count reaches the log only with the next page, of which full disks get none.

**Fix.** Not tried yet. Suggested: count in `Sessions::release_refusals`, and carry the count in the value in etcd.

**Test.** Expected to fail: the first two in `test_refusal_counts.py`.
