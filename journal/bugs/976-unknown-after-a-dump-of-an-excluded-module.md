# New decisions end in `unknown` after a dump of an excluded module

Status: fixed

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** A dump of 200 s of an excluded module was saved at once. Its volume was archived and moved to tape, and a restarted trigger node took the lead. All 50 new decisions ended in `unknown`, with no dead time.

**Cause.** `Follower::scan` doubts the whole windows of freed pages, and this one lies in the future. So each new decision is sought in a page that cannot be read. Other dumps pin their page until they are written.

**Fix.** A retry is known by its decision's own time, so the catalog now says which parts of dumps' windows have no such time. Doubts and searches for retries leave those out.
A lost page with a dump had the same effect, by reading, and has the same fix. Keeping the page until the window is over would not have covered that.

**Test.** `test_a_new_leader_takes_decisions_within_the_window_of_a_dump_that_is_on_tape` and `Catalog.KeepsEveryDecisionsTimeAndLittleElseOfADumpsWindow`.

**Cost.** A field in version 5 of the page, of one byte for each catalog entry without a dump.
