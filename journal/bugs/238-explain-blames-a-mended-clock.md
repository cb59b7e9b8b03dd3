# `explain` blames a clock that was mended during a takeover

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A link was an hour behind, and was put right while the leader was dead. Seconds later it lost one packet. `explain` gave `wrong_clock`, and said that the link's clock was 3600 s behind. By reading, it does so for that link's gaps until the run ends, or another clock goes wrong. Without the takeover it gave `link_gap`.

**Cause.** The log has only changes of the wrong clocks. A new leader's `WrongClockLog` starts with `logged_` empty (`trigger/peers/wrong_clock_log.cpp:25`), so it logs nothing if it finds none, and `find_wrong_clocks` (`explain/trigger_trace.cpp`) keeps its predecessor's list in force.

**Fix.** A new leader logs its list once for a run that it inherits, also if the list is empty.

**Test.** `test_explain_forgets_a_clock_that_was_mended_in_a_takeover.py`.

**Cost.** One event for each takeover in a run.
