# A hanging first archive folder holds up `up` and client machines

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** While the first folder in `archive.dirs` hung, `pluck up` after a `down` never ended. Nor did any command on a machine that only runs clients.

**Cause.** So that a broken file does not hide the configuration in force, that is also looked for wherever a line of the file sets a `dir`. Any key with those letters passed, so also `dirs` and `storage_dirs`.

**Fix.** Only the key `dir` counts.

**Cost.** None.

**Test.** `test_the_cluster_starts_while_the_first_folder_hangs`.
