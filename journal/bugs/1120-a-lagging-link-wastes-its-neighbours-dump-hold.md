# A lagging link wastes its neighbours' hold for a dump

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients and outside sources.

**How it showed.** One link lagged by 7 s of the 11 s allowed. The readout process was then out for 8 s of the 10 s allowed, and the module's punctual link lacked 3.4 s as `overwritten`. An outage of all storage did the same.

**Cause.** A dump claimed the earliest `hold_s` of what any link of a module had yet to write. Those were the lagging link's times, which its neighbour had on disk.
[874](874-a-silent-link-wastes-its-neighbours-hold.md) had mended only the case of a silent link. A window that began before the ring had the same fault: until that part was listed as a gap, it used up the claim.

**Fix.** A dump claims, link by link, all that it has yet to write. The limit counts the frames that are really held. See [the dumps' own hold](../the-dumps-own-hold.md).

**Test.** `DumpHold.IsNotSpentOnTheTimesOfANeighbourThatLags` and `DumpHold.IsNotSpentOnTimesThatHadLeftTheRing`, each with both outages. With a hold of 6 s the outage of storage passed without the fix,
since a writer keeps 48 packs in hand, which were 12 s of these slow links.

**Cost.** A ring's writer looks at a second list, usually empty, for each frame that it overwrites.
