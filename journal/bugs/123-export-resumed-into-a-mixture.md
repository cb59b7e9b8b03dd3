# An export was resumed into a mixture of two histories

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After a restore, `export` was repeated once while a listed file was away, and again with the file back. It
exited with 0, and held records of both histories. So did an export that was made while the end of the log was unknown.

**Cause.** A file that was not intact was not compared, and the failed repeat saved the new `read_at` all the same. A head that is
given while the log's end is unknown has no place, and every history of its era includes place 0.

**Fix.** The folder does not change until each listed file has been compared, or has a draft from this history. Unlisted files are
deleted only after that. A `read_at` without a place, or beyond the head, vouches for nothing. Giving that head a place would not
have helped the manifests that exist.

**Test.** `tests/cluster/test_export_histories.py`, the first two tests.

**Cost.** Reasoned: an export from while the end was unknown is compared once with the run. `--follow` that began then fails when
a leader comes, and must be repeated.
