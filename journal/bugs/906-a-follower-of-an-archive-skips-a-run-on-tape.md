# A follower of an archive skips a run on tape in silence

Status: fixed

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** With the whole folder of run 2 moved out of an archive, `Archive.follow_records(1)` gave 45 of 60 records with no warning or error. `list --archive --at` in that run was empty, and exited with 0. With the run's empty folder left in place, the follower warns and raises.

**Cause.** A hole in the listed run numbers is taken for one that a salvage made. No fix caused it: it is older than those of [880](880-a-follower-skips-archived-runs.md) and [885](885-a-volume-on-tape-stops-readers.md), which missed it.

**Fix.** The first page of the run after a hole says which numbers a salvage skipped. A follower names the others, and a search does so if that page's catalog allows a match.

**Test.** `test_a_follower_of_a_folder_tells_of_a_run_that_has_left_it`.

**Cost.** A page is read for each hole. Runs before the first and after the last in a folder are still not named.
