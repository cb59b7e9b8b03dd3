# Intact files that the service may not read were called lost, and then deleted

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Root copied packs back, with mode 0600, under a cluster with a user of its own. After 20 s `export` said that
no storage node had a copy, and `release --accept-losses` deleted the intact files.

**Cause.** Any read that failed for more than 20 s was taken for damage.

**Fix.** Not finished: a folder notes which files it may not read, and the node has yet to go by that.

**Test.** The last test of `tests/cluster/test_roots_files.py`.

**Cost.** None.
