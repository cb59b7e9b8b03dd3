# The page claimed what it could not know

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** After `down` it said that data taking does not depend on the monitor. Just after a restart it had 0% dead time for 10 s that it had not seen, and no alarm for new gaps. With no leader it said that no run had been started.

**Cause.** Not knowing was shown as the default value.

**Fix.** The banner says that the state is not known. The dead time names the time that the monitor has seen. The first poll counts the incomplete records of a leader that is under 10 s old. An unknown run is not run 0.

**Test.** `test_true_page.py::test_what_a_new_monitor_cannot_know_is_shown_as_not_known`, and `TrendsTest.AYoungLeadersGapsCountAtTheFirstPoll`.

**Cost.** A field of version 3 in the leader's status.
