# A standby that reads the log slowly never catches up, and counts as ready

Status: open

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** With `buffer_s = 70`, 300 triggers a second and reads of 4.5 ms, both standbys were restarted. They read without end, `status` showed them ready, and a takeover 150 s later took 35 s.

**Cause.** `Follower` throws its ledger away when it is over 4,096 pages behind, though building it afresh takes more pages than that. `Standby::is_ready` does not ask whether the follower has caught up.

**Fix.** Not tried yet. Suggested: start afresh only if the lag exceeds what the last fresh start read, and report a standby that is far behind as not ready.

**Test.** Expected to fail: `test_slow_standby.py`. It shows the false readiness. The endless reading takes three minutes to show, and has no test.
