# One host's restart took a waiting edit into use

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The file got a smaller `storage_quota_bytes` for the next restart. Two hosts then had `down --keep-run` and `up` in the run. None of the next 50 decisions was saved,
while `status` said that the edit still waited.

**Cause.** A starting host followed the leader only if the detector, the nodes or their addresses differed.

**Fix.** It follows the leader whenever its own configuration differs in a key that `pluck apply` cannot change, by the comparison that `status` uses.

**Test.** The first of `test_a_host_follows_the_running_cluster.py`.

**Cost.** Such a key can no longer be changed host by host under a running leader. The manual never allowed that.
