# The page says that a command failed when only its answer was lost

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** Pause was pressed, and the answer was dropped. The page said "Could not pause the run", just above "run 9 is paused".

**Cause.** `web/controls.js` words every error as a failure.

**Fix.** A command that was sent and got no verdict, from the monitor or from the leader, is worded as not known.

**Cost.** None that was seen.

**Test.** `test_a_command_whose_answer_is_lost_is_not_said_to_have_failed` in `test_the_page_says_only_what_is_known.py` failed before the fix.
