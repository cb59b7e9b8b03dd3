# A loss cannot be accepted while healthy volumes are on tape

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** One volume listed a lost page, and the run's others had been moved to tape. `pluck archive --accept-losses` asked for them all. Until then no later page of the log was freed.

**Cause.** Without the run's last volume the command could not list the absent ones, so it always refused.

**Fix.** It asks the log which volumes lack something, and needs and names only those. A new pair of folders still needs all.

**Test.** `test_archive_changes.py::test_accepting_a_loss_needs_only_the_volumes_that_list_it`.
