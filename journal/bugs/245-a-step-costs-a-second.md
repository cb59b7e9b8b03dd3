# A step of a link's clock costs a second of samples

Status: fixed

**Found by** the model that fixed [118](118-lost-packet-costs-its-frame.md), of which it is a remainder.

**How it showed.** A UDP link's clock was set back by 0.3 s for good. Its samples of 0.4 s later were listed as missing, though those times were unused.

**Cause.** A new time is believed only after a second of packets, which are dropped. A link that follows its host back waits for longer, until the leader has heard which times will be used again.

**Fix.** [Links now carry a count](../links-carry-a-count.md). A step with the host, or towards it, costs the 0.2 s of its proof, and a brief one only its own samples. A lasting step away from the host's clock is dropped on purpose, until a clock is mended or an operator trusts it. The wait of a link that follows its host far back stays. Both are limits in the promises.

**Before that.** None. The probation's packets could be kept in memory and written once it is served. That was rejected by reasoning: a clock that is wrong for 1.2 s would then leave 1.2 s of wrong samples instead of 0.2 s, and a listed gap is the lesser harm. It would also take 200 MB for each link at the full rate.

**Test.** `LinkClockTest`, and the stories of `LinkStories`.
