# A clock that steps ahead ends a dump

Status: fixed

**Found by** a model that wrote none of the code. It set the readout hosts' clocks an hour ahead for 4 s, under links that kept the true time. On one machine that is one fault.

**How it showed.** A dump of 24 s was saved 15 s before its window's end, with everything from the step on as `not_arrived`. Ordinary triggers of those last 15 s were complete.

**Cause.** A writer makes a gap final only once its time has come by the steady clock. But each order told it anew how far off the end was, by the hosts' clocks.

**First fix.** The leader takes a window for over only when the steady time since its acceptance agrees. The writer likewise counts `link_wait_s` by the steady clock: by the host's,
it gave up on frames that were a moment from arriving.

The writer could have kept the latest end that it was ever told. But an order that waits in a socket seems later than it is, and a gap would then hold up the samples behind it.

**What that left.** A later leader had only the hosts' clocks. And if the links leapt ahead for good, the writer waited before that gap while their later samples left the ring.

**Fix.** The host decides, and no sample waits for a gap: see [the design](../when-a-dumps-gap-is-final.md). The simulator no longer excuses a takeover.

**Test.** `Dumps.OutlastClocksThatAreAheadForAMomentAndATakeoverInIt`, `Dumps.WaitForADeadHostAfterATakeoverUnderClocksThatAreAhead`, `Dumps.LackOnlyWhatTheirLinksLeapOverForGood`, and the tests of clocks in `writing_test.cpp`.
