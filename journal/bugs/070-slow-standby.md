# A standby that reads the log slowly never catches up, and counts as ready

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** With `buffer_s = 70`, 300 triggers a second and reads of 4.5 ms, both standbys were restarted. They read without end, `status` showed them ready, and a takeover 150 s later took 35 s.

**Cause.** `Follower` throws its ledger away when it is over 4,096 pages behind, though building it afresh takes more pages than that. `Standby::is_ready` does not ask whether the follower has caught up.

**Fix.** A follower that is over 4,096 pages behind first finds the page at which a fresh ledger would begin, and keeps its own unless that saves pages. A standby is ready only while its ledger has all that the log had 3 s ago. Otherwise it says `catching up with the log`. One that reads more slowly than the leader writes still cannot catch up, but now says so.

**Test.** `test_slow_standby.py` for the readiness, and `follower_test.cpp` for both.

**Cost.** The search for that page reads ahead, which took about 1,400 further reads in the unit test. It is made only where the ledger used to be thrown away.
