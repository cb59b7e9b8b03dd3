# `run_state()` lacks refusals that a client has been told

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** After five refusals `run_state().refused` was 0, and 2 s later it was 5.

**Cause.** A refusal asks for no page, and `Head` has the committed state.

**Fix.** `Head` has the same count as `status`: the refusals that have been told by now.

**Test.** `test_refusal_counts.py::test_run_state_has_every_refusal_that_was_told`.

**Cost.** None.
