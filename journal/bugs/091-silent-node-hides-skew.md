# A silent node hid a clock that was ahead

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor.

**How it showed.** With one node off, a clock 1.1 s ahead raised no `clock_skew`.

**Cause.** A reading was judged against the whole poll, which waits 0.75 s for a silent node.

**Fix.** It is judged against the time up to the last answer.

**Test.** `test_true_alarms.py::test_a_silent_node_hides_no_clock_that_is_ahead`.

**Cost.** None.
