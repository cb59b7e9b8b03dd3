# With both archive folders away, a search calls safe records lost

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** Some volumes of the open run were archived, and both folders were renamed. A search said that the run "has lost records", and that it had covered "all runs" though six were not searched.

**Cause.** Of a stopped run it says rightly that the archive cannot be read. `web/search.js` says "in all runs" whatever was left out.

**Fix.** The search words what it lacks by `check_whole`, as every other reader does, which names the folders and why they cannot be read. It says "in all runs" only if it lacks nothing.

**Cost.** None that was seen.

**Test.** `test_a_search_calls_nothing_lost_that_is_in_absent_folders` in `test_the_page_says_only_what_is_known.py` failed before the fix.
