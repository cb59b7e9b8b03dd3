# With a storage node out, a search across runs gives nothing

Status: fixed

Found by a model that wrote none of the code, and tested a record of clients' requests.

**How it showed.** `list --at` failed for a record that both archive folders had.

**Cause.** The search asked the storage nodes for freed pages. With one out, the others cannot say that a page is gone.

**Fix.** It reads no freed page, and keeps every run that the catalog allows there.

**Test.** In tests/cluster/test_whole_answers.py, `test_a_search_by_time_asks_the_storage_nodes_for_no_freed_page`.

**Cost.** None that is known.
