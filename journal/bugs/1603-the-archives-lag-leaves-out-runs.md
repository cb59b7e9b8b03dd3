# The archive's lag leaves out the runs beyond 32

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** After an outage of the archive, 118 runs waited, while the lag was that of the open run and no alarm stood.

**Cause.** The log lists 32 volumes. Of further runs its state has only the numbers.

**Fix.** Each counts as a volume for the alarm. The monitor looks up its start and its size once. A list in the state would have missed the runs from before `[archive]` was set, and clusters of format 5. Without a monitor the two figures still leave them out.

**Test.** `Alarms.RunsThatWaitWithoutAVolumeCountForTheArchivesLag` and `test_the_archives_lag_has_the_runs_that_wait_without_a_volume`.
