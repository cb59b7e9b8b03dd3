# A builder's absurd timings overflow the leader's sums

Status: fixed

**Found by** the fuzzer.

**How it showed.** A tampered report of a job gave a part a time of centuries, and a sum in `StageMeter` overflowed.

**Cause.** The leader added up reported times unchecked.

**Fix.** It limits each to an hour. So does a builder, which adds the two times of a peer's part in the same way.

**Test.** The fuzz target `cluster`. Its failing input is not kept.

**Cost.** None.
