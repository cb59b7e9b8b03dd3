# A follower that is between runs skips those of a new beginning

Status: fixed

**Found by** a model that wrote none of the code, by reading. The test showed it.

**How it showed.** A follower was not asked for records while the cluster began anew. It then passed over the new runs up to its old number, in silence.

**Cause.** Only the watch of a run compared histories, and between runs there is none.

**Fix.** The follower remembers the eras that it has seen, and fails if another begins with a run number that it has passed. A restart does not, and nor does a salvage that skips the numbers.

**Cost.** None known.

**Test.** `test_a_follower_between_runs_outlives_a_restart_and_tells_of_a_new_beginning`.
