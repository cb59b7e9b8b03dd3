# With real links on one host, both copies lie on one disk by default

Status: fixed

**Found by** a model that wrote none of the code, which compared the manual's limits with the promises.

**How it showed.** Without `storage_dirs`, all storage nodes of a single host have their folders in `cluster.dir`. Records are `saved`, and the loss of that disk takes them all.
`up` refuses `storage_dirs` that lie on one disk ([bug 11](011-saved-on-one-disk.md)), but accepts a file that gives none.

**Cause.** `check_second_disk` counted only nodes that are meant to have disks of their own, so that a simulation starts anywhere.

**Fix.** With real links, `up`, `node` and `check` refuse a file that puts all storage nodes on one disk, unless it sets `cluster.same_disk`. A configuration that is in force already is not refused,
since a host must come back from a crash.

**Test.** `test_real_links_are_refused_while_all_storage_is_on_one_disk` in `tests/cluster/test_defaults_keep_both_copies_safe.py`. The harness sets the key for real links.

**Cost.** Test stands with real links need that line after the upgrade.
