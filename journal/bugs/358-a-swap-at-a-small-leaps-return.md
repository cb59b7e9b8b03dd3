# A small leap's return costs a second if two packets change places

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** A UDP link's clock was 4 to 6 packets ahead for 80 ms, and two of the first packets after its return changed places. 1,092 ms were missing, and listed, in 4 runs of 4. Release 2fe2898 lost 80 to 84 ms.

**Cause.** A clock that was ahead must be seen to go back, by four packets in sequence that begin more than the slack below the wrong ones. The swap breaks that run, and the next begins within the slack.

**Fix.** [Links now carry a count](../links-carry-a-count.md). The first packet with the old offset is kept, in whatever order.

**Before that.** Tried, and undone. A run inherited "has gone back" from the one before, and the case passed. But a few stragglers then passed for a return, and two `TrueClock` tests kept wrong samples. That is worse than a listed gap.

**Test.** The stories of `LinkStories`, and the same fault on real processes.

**Cost.** None.
