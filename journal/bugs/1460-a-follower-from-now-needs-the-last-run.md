# A follower from now cannot start while the last run is on tape

Status: fixed

**Found by** a model that wrote none of the code, in plain use.

**How it showed.** The latest run had stopped, and its volumes were moved away. `follow_records("now", forever=True)` raised at once.

**Cause.** It opened that run, though it needs nothing of it.

**Fix.** If the run cannot be opened for a reason for which any follower would pass it, it starts from the log's head.

**Cost.** Its query is then not checked against that run's detector.

**Test.** `test_a_follower_from_now_needs_nothing_of_a_run_on_tape`.
