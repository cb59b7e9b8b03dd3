# `explain` blames the client for a storage stall, and misses waits for etcd

Status: open

**Found by** a model that wrote none of the code, checking recorded histories, and another, testing the clients.

**How it showed.** With two storage nodes frozen for 2 s, a timely decision was explained as `late_trigger`. With two etcd members frozen, 42 triggers waited over 1 s, and had no delay at all.

**Cause.** `explain` takes a page's `written_at` both for the arrival of its decisions and for the saving of its records. That is stamped when the page's write begins: after any wait for the page before, and before the wait for the commit.

**Fix.** Not tried yet. Suggested: also stamp a page with when its draft began, and with the last committed page. Date a record by the first page that shows its commit.

**Test.** Expected to fail: `test_a_timely_decision_that_waits_for_storage_is_not_called_late` and `test_a_wait_for_etcd_is_shown_as_a_delay`, in `test_true_reasons.py`.
