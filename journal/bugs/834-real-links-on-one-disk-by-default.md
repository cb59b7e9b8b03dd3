# With real links on one host, both copies lie on one disk by default

Status: open

**Found by** a model that wrote none of the code, which compared the manual's limits with the promises.

**How it showed.** Without `storage_dirs`, all storage nodes of a single host have their folders in `cluster.dir`. Records are `saved`, and the loss of that disk takes them all.
`up` refuses `storage_dirs` that lie on one disk ([bug 11](011-saved-on-one-disk.md)), but accepts a file that gives none.

**Likely cause.** `check_second_disk` in `src/storage/shared_disk.cpp` counts only nodes that are meant to have disks of their own, so that a simulation starts anywhere.
With real links it should refuse, unless the file says that one disk is meant, as `archive.same_filesystem` does.

**Test.** `test_real_links_are_refused_while_all_storage_is_on_one_disk` in `tests/cluster/test_defaults_keep_both_copies_safe.py`.
