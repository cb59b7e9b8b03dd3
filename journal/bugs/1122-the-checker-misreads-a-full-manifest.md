# The simulator's checker takes a pack's gap for stored samples

Status: fixed

**Found by** the simulator, with seed 1564, once it had begun to shrink manifests.

**How it showed.** "2.100 lacks samples of link 0 that are on a disk". The record was right, and the pack's own index lacked those samples too.

**Cause.** The checker looked for a pack's gaps in the manifest that names the pack. When a manifest is full, they are in an earlier one.

**Fix.** It reads the pack's own index.

**Test.** `DumpsWithSmallManifests.MayListAPacksGapsBeforeThePack`.

**Cost.** None.
