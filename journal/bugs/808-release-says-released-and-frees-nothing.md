# `release` says that a run is released, and frees nothing

Status: fixed

**Found by** a model that wrote none of the code, following other testers' leads.

**How it showed.** A run was archived with lost pages, so its packs stayed. `release --accept-losses` printed `"released": true` without a look at the exports, and the packs still stayed.

**Cause.** It took a run with no volume left to write for one that is freed.

**Fix.** It asks the log whether the run is freed. A run that the archive has too is still read from there afterwards: the first fix had readers refuse it as released.

**Test.** `test_a_release_frees_a_run_that_the_archive_could_not`.

**Cost.** None.
