# A smaller disk gets no packs

Status: open

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** An empty disk of 3 GB beside two of 16 GB got none of the packs, with no alarm. Each pack still had two copies.

**Cause.** `StorageView::is_much_fuller` passes over a node with under a quarter of the median room, however empty it is.

**Fix.** None was tried, for lack of time. Nodes should report their capacity, and be passed over only once most of it is used.

**Test.** `test_an_empty_disk_gets_packs_although_it_is_smaller` in `test_copies_on_odd_disks.py`, which is expected to fail.

**Cost.** None so far.
