# The page's top line flaps, and some of its messages are untrue

Status: fixed

**Found by** a model that wrote none of the code, trying the web page in a browser.

**How it showed.** With a pulse every 5 s the top line went from green to "Nothing recorded" and back. After all trigger nodes were frozen for 7 s, `recovering` was critical, with the advice "Nothing." A tab that had missed a run was told "run 6 cannot follow run 6".
Further messages have no test: the second of two starts is told to try again, "Older" counts only its own page as found in the run, and a module that does not exist gives "No record found".

**Likely cause.** `monitor/recording.cpp` allows a fixed lull of 3 s. A cause takes the severity of its worst effect (`monitor/alarm.cpp`). The refusal of a start has one wording for every wrong number.

**Fix.** The top line allows the same usual lull as the alarm does. A critical `recovering` says what to check. A first try kept it a warning, which broke the rule that no alarm is made milder by its cause. Also, "Older" says that it counts older records. A start with a used number is told that the run has been taken already.

**Test.** `test_a_steady_slow_source_counts_as_recording` and `test_the_alarm_that_asks_for_nothing_is_never_critical` failed before. `test_a_tab_that_missed_a_run_is_not_told_that_it_cannot_follow_itself` in `test_the_page_says_only_what_is_known.py` did too.

**Later.** A search for a module that a run lacks says so, which `test_a_search_for_a_module_that_is_not_there_says_so` checks. Without tests: the second of two commands is told that another is under way, and the Trigger field takes numbers with commas.
