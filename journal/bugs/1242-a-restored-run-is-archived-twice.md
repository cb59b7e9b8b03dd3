# After a restore, a run is archived twice

Status: open

**Found by** a model that wrote none of the code, trying backups.

**How it showed.** A backup was made while all of a run's volumes waited, and restored without `[archive]` after they were written. `pluck archive` wrote the later volumes' records again, and `runs --archive` counted them twice.

**Cause.** The restored log knows of no archived volume, so the command takes the whole run for volume 1. What the archivers' volume 1 lacks becomes its supplement.

**Fix.** Not tried. The command could follow the volumes that the log lists, as it does for a run that is archived in part.

**Test.** `test_a_restored_run_is_not_archived_twice` is expected to fail.
