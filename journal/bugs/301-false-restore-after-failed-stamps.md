# A power cut beside failing writes can look like a restore

Status: fixed

**Found by** the simulator, on a build with an unmerged fix of [32](032-same-window-differs.md), which shifted its timing.

**How it showed.** In seed 1145 the power failed while two disks failed their writes. The start then said that those two folders had gone back to an earlier time, and no leader began. Neither had. Nothing was lost. Real processes do the same if half of the storage disks are read-only from one start until a crash.

**Cause.** In a new era a bookmark's `acknowledged` began at the orders' page, which is only an upper bound. If the stamp cannot be written before the power fails, `has_gone_back` takes the difference for a rollback.

**Fix.** A bookmark claims only what its folder has had (`storage/bookmark_keeper.cpp`). A new era keeps the old `acknowledged` and `stamped` if its history went through them, so an older folder still shows. `acknowledged` moves to the era's first stamp once that is synced, and the bookmark is then written at once. The upper bound was not needed, since `committed` gives it.

An earlier attempt left the bookmark as it was, and trusted `acknowledged` only once the bookmark had a stamp. A partial restore then passed unseen and its packs were deleted.

**Test.** `test_restores.py`, and the simulator's `FoldersThatCouldNotBeStampedInANewEraHaveNotGoneBack`. The scenario after that one guards the other side.

**Cost.** Reasoned: the bookmark's write after a stamp no longer waits 250 ms, so it is less often shared with the news of a page.
