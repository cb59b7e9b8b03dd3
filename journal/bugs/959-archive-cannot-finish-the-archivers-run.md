# `pluck archive` cannot finish a run that the archivers began

Status: fixed

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** `[archive]` was removed while a volume waited. `pluck archive` then left the rest of that run on the storage disks.

**Likely cause.** The command leaves a run that is under way to the archivers. This is what [464](464-the-rest-is-left-to-no-archivers.md) left.

**Fix.** Without `[archive]`, the command writes the run's waiting volumes by the log's bounds, once all are closed.

**Test.** `test_a_run_is_archived_by_hand_after_the_archivers_were_removed`.

**Cost.** None.
