# A new leader's wrong clock changes a run's length if no readout node answers

Status: fixed

**Found by** two models that wrote none of the code, trying the fixes of [362](362-a-late-write-shortens-the-run.md) and [364](364-a-disputed-outage-passes-for-measured.md).

**How it showed.** The readout nodes were silent at a takeover. A new leader whose clock was 0.9 s ahead made the run too long, in 3 runs of 3. One whose clock was 3 s behind, beside a write that reached etcd late,
made it 3.0 s short, in 8 of 12 rolls. Neither gave a notice.

**Cause.** Without an uptime the leader has only its own time of day, and an error passes if the outage that it shows fits what the leader has watched.

**Fix.** An outage that neither an uptime nor the readout nodes' clocks have timed counts as not measured, so `livetime` says that the length is not certain. Nothing tells the true length.

**Test.** `RunClock.AnOutageThatOnlyTheLeadersOwnClockHasTimedIsNotMeasured`.

**Cost.** Such a takeover gives the notice even if the new leader's clock is right.
