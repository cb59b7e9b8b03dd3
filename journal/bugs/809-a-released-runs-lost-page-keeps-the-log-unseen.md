# A released run's lost page keeps all later pages, and nothing says so

Status: fixed

**Found by** the simulator, as seed 3119 of [720](720-fresh-seeds-fail.md).

**How it showed.** Two pages of a run were lost, and its volume listed them. The log was never freed beyond them, yet no volume counted as lacking anything.

**Cause.** A released run's volume counted as settled whatever it lacked, since its packs were gone anyway. So there was no alarm, and no supplement if the page came back.

**Fix.** A volume with a lost page lacks it until it is archived, or given up with `pluck archive --accept-losses`, whether or not the run is released.

**Test.** `Volumes.AReleaseEndsNoSearchForALostPage` and `test_a_release_frees_a_run_that_the_archive_could_not`. The seed itself cannot be run again, since any change alters its course.

**Cost.** `release --accept-losses` ends the alarm for lost packs, but not for lost pages.
