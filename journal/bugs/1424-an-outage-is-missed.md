# The monitor misses the outage of a takeover

Status: fixed

**Found by** a test that failed once in 48 repetitions.

**How it showed.** After a takeover of 0.6 s, the alarm `leader_changed` never came.

**Cause,** by reading. The monitor took the outage from a new leader's first answer only. A leader serves for a moment before the readout nodes have told it the time, and knows no outage until then.

**Fix.** The monitor takes it from the first answer that has it.

**Cost.** None.

**Test.** `TrendsTest.AnOutageCountsOnceAlsoIfTheNewLeaderIsFirstAskedBeforeItKnowsOfIt`, and `test_a_frozen_leader_has_one_alarm_which_blames_no_rate`.
That one also once found a second alarm, on overloaded cores. It is not known which.
