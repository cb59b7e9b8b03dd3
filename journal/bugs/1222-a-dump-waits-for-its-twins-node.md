# A dump waits for the only node with its twin manifest

Status: fixed

**Found by** a dump that once waited 90 s, and then by reading.

**How it showed.** A host's last manifest is stored under a second name on a third node. If that node cannot pass it on for a ring's length and then dies, the dump waits for it, though all its samples have two copies.

**Cause.** `FreshBlobs` forgot each blob once the rings no longer had its samples. A twin needs no rings.

**Fix.** A twin is stored again however old it is.

**Test.** `Dump.DoesNotWaitForTheOnlyNodeWithItsTwin`. Whether the wait of 90 s had this cause is not known.

**Cost.** A writer keeps the bytes of its twins until the dump is saved.
