# Searches without a leader blocked the page

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** Six clicks on modules gave "Searching…" for over 35 s, and a false "the monitor does not answer".

**Cause.** Each waited 10 s for a leader, in turn, and they took all of the browser's connections.

**Fix.** The monitor refuses a read at once if its last poll found no leader, and a new search aborts the one before. If only the monitor is cut from the leader, a search still tries to get through a standby, for up to 10 s.

**Test.** `test_true_page.py::test_searches_without_a_leader_end_at_once_and_block_nothing`.

**Cost.** A search fails for up to a second after a takeover has ended.
