# One host's restart took a waiting edit into use

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The file got a smaller `storage_quota_bytes` for the next restart. Two hosts then had `down --keep-run` and `up` in the run. None of the next 50 decisions was saved,
while `status` said that the edit still waited.

**Cause.** A starting host followed the leader only if the detector, the nodes or their addresses differed.

**Tried.** Following the leader whenever a key differs that `pluck apply` cannot change passes the test. Most other tests of edits have yet to be run with that.

**Test.** The first of `test_a_host_follows_the_running_cluster.py`.
