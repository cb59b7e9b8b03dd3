# The upgrade refused folders with packs and no page

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A young cluster of 0.1.0 with 16 storage nodes had two such folders. They were refused, so no leader started.

**Cause.** A folder of version 1 was known only by its newest page.

**Fix.** Not in place. The plan is to know such a folder by the writer of its first pack, and to adopt it if that run's records
name a pack of that writer. Adopting it on trust would let a release delete another cluster's packs.

**Test.** In `tests/cluster/test_upgrade.py`, expected to fail.

**Cost.** None yet.
