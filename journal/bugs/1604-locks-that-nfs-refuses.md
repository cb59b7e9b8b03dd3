# Locks that NFS refuses

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** With `cluster.dir` on NFSv4, a host could store no copy of its configuration, and `down` would fail if it had one. It was found by reading, and the first was shown with a library that refuses locks as NFS does.

**Cause.** Two exclusive locks were taken on files that were open only for reading.

**Fix.** They are opened for writing, and only for reading if that fails. The other locks were on files open for writing, on folders, or in shared memory.

**Test.** `test_a_host_goes_down_where_only_writers_get_locks`. No real NFS was tried.
