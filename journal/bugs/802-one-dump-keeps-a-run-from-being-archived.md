# One dump keeps a run from being archived

Status: fixed

**Found by** a model that wrote none of the code, testing what the cluster reports.

**How it showed.** A run saved a dump while the list of volumes was full, or before `[archive]` was added. Nothing of it was then archived until it stopped. The disks filled while `status` said that nothing waits.

**Cause.** The log lists no volume for such a dump, and the run's last volume would have freed it. So the run was left uncut on purpose.

**Fix.** [Such dumps go with the run's first volume,](../freeing-only-what-is-named.md) and the run is cut like any other.

**Test.** `test_a_run_that_saved_a_dump_before_the_archive_was_on_is_archived_while_it_goes_on` and `Archiving.ARunThatSavedADumpWhileTheListWasFullIsArchivedWhileItGoesOn`.

**Cost.** That first volume takes as long as its dumps do, and keeps the log meanwhile. It is opened only while no dump of the run is unsaved, since that might share its volume with an unlisted one.
