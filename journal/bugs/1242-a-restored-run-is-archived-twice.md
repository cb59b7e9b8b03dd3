# After a restore, a run is archived twice

Status: fixed

**Found by** a model that wrote none of the code, trying backups.

**How it showed.** A backup was made while all of a run's volumes waited, and restored without `[archive]` after they were written. `pluck archive` wrote the later volumes' records again, and `runs --archive` counted them twice.

**Cause.** The restored log knows of no archived volume, so the command takes the whole run for volume 1. What the archivers' volume 1 lacks becomes its supplement.

**Fix.** The command writes the volumes that the log lists, as it did for a run that is archived in part. So it and the archivers cut a run alike, whichever comes first.
Just after a stop the last volume is not closed yet, which would have left the old way open for a moment. The command waits for that.
That first made one case worse, as another such model showed: where release 2f0afab had written the whole run as volume 1, the later volumes came beside it. Such a volume now keeps its cut.

**Cost.** Such a run has several volumes, where it had one. Folders that have records twice already stay as they are.

**Test.** `test_a_restored_run_is_not_archived_twice`, and `test_nor_is_one_that_the_last_release_archived_as_a_single_volume`.
