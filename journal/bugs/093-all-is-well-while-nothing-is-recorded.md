# The page reassured while nothing was recorded

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** With only stale decisions, or none, the page had a green "No alarms", which the shift guide called "all is well".

**Cause.** No alarm looked at whether triggers are accepted.

**Fix.** The warning `nothing_recorded` fires in a running run after 10 s of nothing but refusals, or 60 s without an accepted trigger. Like the other alarms that need a history, it comes from the monitor node.

**Test.** `test_true_alarms.py::test_a_run_in_which_all_is_refused_raises_an_alarm_until_a_trigger_is_accepted`, and `Alarms.ALullIsAWarningSoonerIfAllIsRefused`.

**Cost.** A run with under one trigger a minute has the warning between its triggers.
