# A dump's claims can be stale after a link's return

Status: open

**Found by** a model that wrote none of the code, by reading. Neither case has been reproduced, and neither has a test.

**Claims.** `ShareClock::worth_claiming` leaves out the times that a link has leapt over, and `DumpHost::secure` computes the claims again only when a share changes. If the link returns while storage is stalled,
its new samples are unclaimed. They then last only as long as the ring, without the hold area, and become a listed gap. The claims should be computed again when a link's stretch changes.

**Twins.** The twin of a last manifest can share its two disks, so that their loss costs that host's part. `FreshBlobs::store_again` drops `twin_of`, and `third_node` passes over any node that has failed since its last good write.
