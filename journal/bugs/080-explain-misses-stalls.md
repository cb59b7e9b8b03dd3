# `explain` blames the client for a storage stall, and misses waits for etcd

Status: fixed

**Found by** a model that wrote none of the code, checking recorded histories, and another, testing the clients.

**How it showed.** With two storage nodes frozen for 2 s, a timely decision was explained as `late_trigger`. With two etcd members frozen, 42 triggers waited over 1 s, and had no delay at all.

**Cause.** `explain` takes a page's `written_at` both for the arrival of its decisions and for the saving of its records. That is stamped when the page's write begins: after any wait for the page before, and before the wait for the commit.

**Fix.** A page that had to wait lists when its decisions arrived, to 0.1 s. A page with triggers whose commit took over 0.1 s is named in the next one, which the catalog finds as it finds events. `explain` dates a decision by its arrival and a record by its commit, and has the new cause `slow_log`. Dating a record by the first page that shows its commit would be wrong whenever that page has itself waited. The leader may die before that next page is committed. So each swap in etcd carries the notes that no committed page has, with the wait so far of the pages that it commits itself, and the next leader logs them. If the leader makes no further swap, the time that its last one took is not in the figure, since nobody has measured it.

**Test.** `test_a_timely_decision_that_waits_for_storage_is_not_called_late` and `test_a_wait_for_etcd_is_shown_as_a_delay`, in `test_true_reasons.py`. The second now saves one more trigger before it asks, so that the page with the note is committed. `test_a_wait_for_etcd_is_shown_though_the_leader_dies_before_its_next_page` holds that page back.

**Cost.** Reasoned: two bytes in each page, one comparison for each accepted decision, and at most one more page after a slow commit. The value in etcd has a few bytes for each slow page until then. `explain` reads the pages with events among the next 4,000.
