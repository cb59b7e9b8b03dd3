# A clock that steps ahead ends a dump

Status: fixed

**Found by** a model that wrote none of the code. It set the readout hosts' clocks an hour ahead for 4 s, under links that kept the true time. On one machine that is one fault.

**How it showed.** A dump of 24 s was saved 15 s before its window's end, with everything from the step on as `not_arrived`. Ordinary triggers of those last 15 s were complete.

**Cause.** A writer makes a gap final only once its time has come by the steady clock. But each order told it anew how far off the end was, by the hosts' clocks.

**Fix.** The leader takes a window for over only when the steady time since its acceptance agrees. The writer likewise counts `link_wait_s` by the steady clock: by the host's,
it gave up on frames that were a moment from arriving.

The writer could have kept the latest end that it was ever told. But an order that waits in a socket seems later than it is, and a gap would then hold up the samples behind it.

**Limits.** A later leader has only the hosts' clocks. And if the links leap ahead for good, by more than the buffer and the hold, the writer waits before that gap while their
later samples leave the ring. That was so for one link, and now is for all.

**Test.** `Dumps.OutlastClocksThatAreAheadForAMoment` and `Dump.WaitsForItsLinksAlthoughItsHostsClockIsAhead`.
