# A volume on tape costs later runs, and searches

Status: fixed

Found by a model that wrote none of the code, and tested the archive and the manual.

**How it showed.** With a run's last volume away, a follower dropped later runs. With a whole run away, every search by time with `--archive` failed.

**Cause.** The hole moved the shared cursor, and a run that could not be opened ended the follower. A run without volumes has no known times, so it matched all.

**Fix.** A follower names such a run, goes on, and ends with the error. A search asks the catalog in the next run's first page for the absent run's windows. Bounding them by the neighbours' start times was considered and dropped, since a window may lie outside its run.

**Test.** In tests/cluster/test_whole_answers.py, `test_a_runs_last_volume_costs_only_its_own_records_and_only_while_it_is_away` and `test_a_search_by_time_needs_no_run_on_tape_that_has_no_window_then`.

**Cost.** One page for each stretch of absent runs.

**The fix broke plain use at first.** A second model moved the oldest volumes to tape, up to the middle of a run, and every search by time then died. The page that was read to rule runs out was a hole, and nothing had been given to hear of holes.
`test_a_search_by_time_goes_on_if_the_oldest_volumes_are_on_tape` has that case.
