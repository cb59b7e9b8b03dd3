# A dump's claims can be stale after a link's return

Status: fixed

**Found by** a model that wrote none of the code, by reading.

**Claims.** `ShareClock::worth_claiming` leaves out the times that a link has leapt over, and the claims were computed again only when a share changed. If the link returned while storage was stalled,
its new samples were unclaimed. They then lasted only as long as the ring, without the hold area. A share now computes its claims at each review, every 25 ms.

**Twins.** The twin of a last manifest could share its two disks. `FreshBlobs::store_again` dropped `twin_of`, and `third_node` passed over any node that had failed since its last good write, however long ago.
The first now keeps it, and the second tries any node that another blob would.

**Test.** `Dumps.HoldWhatALinkSendsAfterItsReturnFromALeapWhileStorageStalls` and `Dump.ItsHeadAndTheTwinAreOnThreeDisks`. Storing a twin again has no test of its own.

**Cost.** A look at each link's history at each review.
