# A window of just over four hours makes its run unreadable

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** With `hold_s = 14400`, a window of 4 h + 1 ns was accepted. `list`, `replay`, `verify` and `export` then failed on its run.

**Cause.** Admission counts whole frames, and readers compared the window's time with `max_hold`.

**Fix.** Readers allow two frames more, which also mends runs that are already stored.

**Test.** `test_longest_window.py`. It failed once with `busy`: its last decision had a sample one time in twenty, and the long window fills the hold.
With a sample it was `busy` 20 times of 20, so it now lies between two samples.

**Cost.** None.
