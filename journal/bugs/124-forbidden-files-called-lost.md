# Intact files that the service may not read were called lost, and then deleted

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Root copied packs back, with mode 0600, under a cluster with a user of its own. After 20 s `export` said that
no storage node had a copy, and `release --accept-losses` deleted the intact files.

**Cause.** Any read that failed for more than 20 s was taken for damage.

**Fix.** A folder notes which files it may not read. While one of its segments is among them, a node never says that it lacks a
blob, and goes on storing. So `export` fails without naming a loss, and `release`, which must compare those samples, refuses.
Waiting in the read, as for a shortage of descriptors, would have taken the node out.

**Test.** The last test of `tests/cluster/test_roots_files.py`.

**Cost.** Reasoned: while any node has such a file, a real loss elsewhere is not confirmed either, and its readers fail instead of
giving the rest.
