# `release` took links into a second mount of one copy for another copy

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [103](103-release-to-an-image.md).

**How it showed.** The second folder held symbolic links into a FUSE mount of the first. The run was released with one copy.

**Cause.** The search for a second mount looked at the two folders that were named, and not at those that had the files.

**Fix.** It looks at every pair of those too.

**Test.** `test_links_into_a_fuse_mount` in `tests/cluster/test_release_second_mounts.py`.

**Cost.** Reasoned: two copies whose files lie under different names in one folder are refused.
