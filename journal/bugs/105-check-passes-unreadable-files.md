# `check` passed files that a node may not read, and `export` hid why it could not lock

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `check` exited with 0 before and after an `up` that no storage node could serve, since root owned their files.
Where locks gave `ENOLCK`, `export` waited 31 s and named no cause.

**Cause.** `check` looked only at each node's top folder. The lock was tried again after any error.

**Fix.** `check` tries the access to all that is in `blobs/`, so it must run as the service's user. The lock waits only for
another holder, and names the error. `check` also passed where syncs or direct writes fail. It now writes and syncs one block in each storage folder, in a file with no name,
and gives that 20 s.

**Test.** `tests/cluster/test_roots_files.py`, `test_check_tries_the_disks.py`, and the last test of `test_repeated_exports.py`.

**Cost.** Reasoned: `check` makes one system call for each stored file, and two syncs for each storage node.
