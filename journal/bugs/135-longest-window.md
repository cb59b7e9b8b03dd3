# A window of just over four hours makes its run unreadable

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** With `hold_s = 14400`, a window of 4 h + 1 ns was accepted. `list`, `replay`, `verify` and `export` then failed on its run.

**Cause.** Admission counts whole frames, and readers compared the window's time with `max_hold`.

**Fix.** Readers allow two frames more, which also mends runs that are already stored.

**Test.** `test_longest_window.py`.

**Cost.** None.
