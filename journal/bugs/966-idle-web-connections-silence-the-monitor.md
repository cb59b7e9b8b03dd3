# Idle web connections silence the monitor

Status: open

**Found by** a model that wrote none of the code, testing the guards.

**How it showed.** Under `ulimit -n 256`, which `check` accepts, 300 connections to the web port that sent nothing left the monitor unable to answer.

**Likely cause.** `monitor/http_server.cpp` allows 256 connections whatever the limit, and closes the oldest only after an accept has succeeded.

**Fix.** Not tried yet.

**Test.** `test_the_monitor_answers_beside_idle_web_connections` in `test_nodes_work_under_the_limits_that_they_accept.py` is expected to fail.
