# The page shows stale rows as current, and unknown figures as zero

Status: open

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** After `down`, Runs still showed "running" at full brightness, and the History likewise. With all trigger nodes frozen, the cards said 0 Hz and a dead time of 0%.

**Likely cause.** Those two cards lack the class `current`, which dims the others, and `followRuns` returns early when the run is not known. The rates have no value for "not known".

**Fix.** Not tried yet.

**Test.** `test_the_runs_and_the_history_are_marked_once_they_are_stale` and `test_a_rate_that_is_not_known_is_not_shown_as_zero` in `test_the_page_says_only_what_is_known.py` are expected to fail.
