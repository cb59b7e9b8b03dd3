# `explain` misses a wrong clock that is found after a roll

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A link's clock jumped an hour back, a trigger on it was accepted, and the run was rolled before `link_wait_s` had passed. `explain` gave the gap as `stalled_link`. With `run stop` in the place of the roll it gave `wrong_clock`. A window from the wrong stretch that was asked for in the next run, after the clock was right again, got `link_gap`.

**Cause.** `WrongClockLog::update` (`trigger/peers/wrong_clock_log.cpp:35`) logs under the latest run alone, and `find_wrong_clocks` (`explain/trigger_trace.cpp`) passes over the events of every other run than the trigger's.

**Fix.** `explain` also takes the changes that later runs have logged, and those of the run before if the window begins before the trigger's run. A run's list ends with that run.

**Test.** `test_explain_names_a_wrong_clock_that_is_found_after_a_roll.py`. No test has a window from the run before.

**Cost.** Reasoned: for such a window, `explain` reads the earlier run's pages with events too.
