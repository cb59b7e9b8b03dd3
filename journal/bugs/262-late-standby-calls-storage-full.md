# A leader that has read no trigger calls storage full after one large refusal

Status: fixed

**Found by** the model that fixed [158](158-new-leader-calls-storage-full.md), as what that fix left.

**How it showed.** All trigger nodes were restarted 5 s after a small trigger. Then one record was too large for the disks. `status` said that storage is full, and the second until the next small trigger, which was saved, counted as dead.

**Cause.** A new leader knew the size of the last record only if it had read the page that accepted it.

**Fix.** The log's state has that size.

**Test.** The last in `test_one_large_refusal_after_a_takeover.py`.

**Cost.** A new field in each page's header.
