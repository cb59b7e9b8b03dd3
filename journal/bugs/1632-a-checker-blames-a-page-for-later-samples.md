# A checker blames a page for samples that were stored after it was sent

Status: fixed

**Found by** the simulator's seed 5554, on a branch shortly before 10dd1b10. Later commits give that seed another course. It is a fault of the checker, and none of the product.

**How it showed.** "2.99 lists samples of link 1 as readout_unreachable that are on a disk". The readout node was frozen from 2.32 s to 5.048 s. The page with the dump's record went to the storage nodes at 5.042 s. The node first sent its packs at 5.050 s and their manifest at 5.052 s. The page was committed at 5.077 s.

**Cause.** `StoredSamples` looked at the disks at the commit, though a page cannot change once it is sent.

**Fix.** It leaves out manifests that were first sent after the page. One that was sent earlier still counts, even if it reached a disk later.

**Test.** On that branch the seed fails without the change, and passes with it.
With a throwaway change that ends a writer's search for manifests at once, the checker still failed at least 6 of 300 seeds.
