# A supplement frees a dump that no folder has

Status: fixed

**Found by** a model that wrote none of the code, testing the archive. Another showed the same with `pluck archive`.

**How it showed.** A run was archived whole while the pages that told of its dump were lost. They came back, and a supplement took them. The dump was then deleted, though it had no volume.

**Cause.** A report on a run's first volume freed every dump of the run that the log did not list. Only the first attempt looked for such dumps. A supplement did not, nor did `pluck archive` once a volume was archived.

**Fix.** [A report frees only the volumes that it names.](../freeing-only-what-is-named.md) All three ways use one `UnlistedDumps`. `pluck archive` looks for dumps again in its last look, and calls one that is in no volume a loss.
A run that 2f0afab has left in this state is taken up at its next supplement.

**Test.** `test_a_dump_that_lost_pages_had_hidden_is_archived_when_they_return`, by the archivers and by hand, `Volumes.ADumpThatALostPageHidIsFreedOnlyOnceAReportNamesIt`, and two mutations.

**Cost.** The archiver's report has a new field, in version 5. Such a run counts as `stored` until its dumps are archived or the loss is accepted.
