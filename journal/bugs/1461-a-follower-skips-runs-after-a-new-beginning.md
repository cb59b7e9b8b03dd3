# A follower that is between runs skips those of a new beginning

Status: fixed

**Found by** a model that wrote none of the code, by reading. The test showed it.

**How it showed.** A follower was not asked for records while the cluster began anew. It then passed over the new runs up to its old number, in silence.

**Cause.** Only the watch of a run compared histories, and between runs there is none.

**Fix.** The follower remembers the eras that it has seen, and fails if another begins with a run number that it has passed. Numbers that a salvage has skipped do not count.
The first fix forgot that, and raised at a restart that followed a salvage, as another such model showed.

**Cost.** One more question to the leader for each run.

**Test.** `test_a_follower_between_runs_outlives_a_restart_and_tells_of_a_new_beginning`, and `test_a_follower_between_runs_outlives_a_salvage_and_a_restart`.
