# Idle web connections silence the monitor

Status: fixed

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** Under `ulimit -n 256`, which `check` accepts, 300 connections to the web port that sent nothing left the monitor unable to answer.

**Cause.** `monitor/http_server.cpp` allows 256 connections whatever the limit, and closes the oldest only after an accept has succeeded.

**Fix.** The web port keeps at most a quarter of the descriptors, as the other ports do for strangers.

**Cost.** Under a limit below 1,024 files, fewer browsers stay connected.

**Test.** `test_the_monitor_answers_beside_idle_web_connections` in `test_nodes_work_under_the_limits_that_they_accept.py` failed before the fix.
