# The page shows stale rows as current, and unknown figures as zero

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** After `down`, Runs still showed "running" at full brightness, and the History likewise. With all trigger nodes frozen, the cards said 0 Hz and a dead time of 0%.

**Cause.** Those two cards lack the class `current`, which dims the others, and `followRuns` returns early when the run is not known. The rates have no value for "not known".

**Fix.** Both cards dim with the rest. Runs says that it is out of date while the run is not known, and forgets its rows once it is. A rate is null for a time in which no leader was heard, and the page shows a dash and breaks the line.

**Cost.** None that was seen.

**Test.** `test_the_runs_and_the_history_are_marked_once_they_are_stale` and `test_a_rate_that_is_not_known_is_not_shown_as_zero` in `test_the_page_says_only_what_is_known.py` failed before the fix.
