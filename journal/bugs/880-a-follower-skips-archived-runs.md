# A follower skips whole archived runs

Status: fixed

Found by a model that wrote none of the code, and tested the archive.

**How it showed.** After two quick rolls and archiving, a follower lacked 500 of 561 records, and ended with no warning.

**Cause.** One page cursor served all runs, but pages came through one run's volumes, which pass over other runs' freed pages. The first stored page then moved the cursor past those runs.

**Fix.** Each run has its own cursor and source, and ends only with [the account of trigger numbers](../readers-count-triggers.md).

**Test.** In tests/cluster/test_whole_answers.py, `test_a_follower_gives_all_runs_however_they_overlap_and_whichever_is_on_tape`. All three seeds failed before.

**Cost.** A page that several runs share is read for each. Each run ends with one more look-up. Neither was timed.
