# A hole across eight takeovers hides the pages before it

Status: fixed

**Found by** the simulator, in one of 3,000 fresh seeds.

**How it showed.** Pages 35 to 64 were lost, which eight leaders had written. Retries of decisions from before page 35 ended in `unknown`, though their pages were there.

**Cause.** A page that is found by its number counts only if its epoch is known to have covered that number, and a catalog entry listed its last eight epochs.

**Fix.** An entry lists up to 256. No bounded list can be exact, since nothing but the next epoch's first page says which of a deposed leader's pages were committed. To take the
predecessor of the newest page that is left was considered, but a leader writes several pages ahead of its commits. An entry that an earlier version has cut short drops the epochs
before it when it is folded, or the last of those would seem to cover the ones that are left out.

**Test.** The scenario `AHoleWithAllPagesOfManyLeadersHidesNoEarlierOne`, and `Catalog.ListsTheLatestEpochsOfEachEntryWithNoneLeftOutBetween`.

**Cost.** Each takeover adds a few bytes to every later page, up to that bound for each catalog entry.
