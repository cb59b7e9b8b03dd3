# Repair sends a pack that a slow disk is still writing

Status: fixed

**Found by** `test_each_doubt_asks_for_more_room`, which stored 14.5 MB where 12.8 are allowed, about once in 60 runs.

**Wrong guesses.** A second fetch in the record stage, and then doubts that expire too soon. Listing the packs of 90 runs showed the same ones each time. In 5 of them a node had some twice, and its partner had counted them as restored.

**Cause.** A node lacks a pack until it is synced. If that takes longer than its partner's patience, the partner sends it, and it was written again.

**Fix.** A node puts off any offer from repair of a blob that it is writing, whoever sent that.

**Test.** `SingleCopyBlobs.ThoseThatASlowDiskIsStillWritingAreNotWrittenAgain`. The cluster test is unchanged.

It was later run 150 times on a very busy machine, and never failed. 148 runs stored under 6.6 MB, and two 9.6 and 10.0 MB. In those the stalled builder did its first job twice, which the limit allows for.
