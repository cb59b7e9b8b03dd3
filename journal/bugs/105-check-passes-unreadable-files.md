# `check` passed files that a node may not read, and `export` hid why it could not lock

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `check` exited with 0 before and after an `up` that no storage node could serve, since root owned their files.
Where locks gave `ENOLCK`, `export` waited 31 s and named no cause.

**Cause.** `check` looked only at each node's top folder. The lock was tried again after any error.

**Fix.** `check` tries the access to all that is in `blobs/`, so it must run as the service's user. The lock waits only for
another holder, and names the error. A folder that cannot be synced or written directly was not tried, and `check` does not look
for that.

**Test.** `tests/cluster/test_roots_files.py`, and the last test of `test_repeated_exports.py`.

**Cost.** Reasoned: `check` makes one system call for each stored file.
