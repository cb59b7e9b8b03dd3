# A power cut beside failing writes can look like a restore

Status: open

**Found by** the simulator, on a build with an unmerged fix of [32](032-same-window-differs.md), which shifted its timing.

**How it showed.** In seed 1145 the power failed while two disks failed their writes. The start then said that those two folders had gone back to an earlier time, and no leader began. Neither had. Nothing was lost.

**Cause.** In a new era a bookmark's `acknowledged` begins at the orders' page, which is only an upper bound. If the stamp cannot be written before the power fails, `has_gone_back` takes the difference for a rollback.

**Fix.** One was tried: to trust `acknowledged` only once the bookmark has a stamp. A partial restore then passed unseen and its packs were deleted, which is worse.

**Test.** None. No seed shows it on this code, and it was not tried on real processes.
