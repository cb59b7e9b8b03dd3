# A run is freed against a namesake volume of an abandoned history

Status: fixed

**Found by** a model that wrote none of the code, by reading.

**How it shows.** A backup is taken of a running cluster, whose volume 1 is closed and waits. Before the next start, the whole run is archived by hand as volume 1, as 2f0afab did it. After the restore, the archivers take that for their own volume 1,
and so would the command since [1242](1242-a-restored-run-is-archived-twice.md). But its last page is not in the restored history, so readers would refuse it, by reading.

**Cause.** A volume's name has the era of its last page, and not its number. The writer compared only names.

**Fix.** A volume that ends later than the planned one must end in this history. Otherwise nothing is freed, and the error says to move it away.

**Cost.** None.

**Test.** `test_a_run_is_not_freed_against_a_namesake_volume_of_an_abandoned_history`. A first version restarted the cluster after the backup and showed nothing, since each start begins an era. A second killed the archiver, which on a busy machine had written volume 1 by then.
