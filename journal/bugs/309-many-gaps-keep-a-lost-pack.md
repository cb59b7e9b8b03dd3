# A record with many gaps kept a lost pack, although its samples could be fetched again

Status: fixed

**Found by** a model that was reading the code for another bug.

**How it showed.** A record with some 8,000 gaps waited for a readout node. Both disks with one of its packs were emptied meanwhile. It was saved with those samples lost, though the readout node still had them. With 400 gaps nothing was lost. The loss was reported truly.

**Cause.** `SecondFetch` passed every record with more than 4,096 gaps straight on, because comparing two attempts' gaps holds up the leader.

**Fix.** Such a record now waits for the `PackMender`, as all do when room is short. It is fetched again only if a pack is lost, or none can be mended for a minute.

**Test.** `test_copies_when_saved.py::test_lost_packs_are_fetched_again_although_the_record_has_thousands_of_gaps`.

**Cost.** Reasoned: in that last case the leader sorts the gaps in one step. With millions of them that can cost a takeover.
