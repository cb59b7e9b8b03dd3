# One stalled link had its module stored 20 times

Status: fixed

**Found by** a model that wrote none of the code, following up other testers' leads.

**How it showed.** One link of ten was silent, under overlapping windows that covered 16 MB. 351 MB were fetched, the disks filled, and accepted triggers were never saved.

**Cause.** A gap that may not last is not shared, since a later fetch may get the samples. That was kept by module, so the healthy links were fetched and stored again with it.

**Fix.** A later trigger takes the healthy links from the old job, and asks again for just the links and samples of the gap. Those jobs have a lane of their own, so samples that do arrive are stored once and then shared. Sharing the gap for as long as the leader believes the link to be out was considered and dropped: the leader hears late, and not at all of a short stall.

**Test.** `test_stored_once.py::test_a_stalled_link_does_not_have_its_neighbours_stored_again`, `OnTightDisksAStalledLinkTakesNoRoom` in the simulator, and two cases of `PlannerTest`.

**Cost.** Reasoned: one more job for each tick while overlapping windows meet a stalled link. It stores nothing.
