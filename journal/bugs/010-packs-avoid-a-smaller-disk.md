# A smaller disk gets no packs

Status: fixed

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** An empty disk of 3 GB beside two of 16 GB got none of the packs, with no alarm. Each pack still had two copies.

**Cause.** `StorageView::is_much_fuller` passes over a node with under a quarter of the median room, however empty it is.

**Fix.** Nodes report their capacity, and one is passed over only if it also has under a quarter of that free.

**Test.** `test_an_empty_disk_gets_packs_although_it_is_smaller` in `test_copies_on_odd_disks.py`.

**Cost.** A new field in the storage nodes' state. Reasoned: a small disk reaches three quarters full sooner than the others.
