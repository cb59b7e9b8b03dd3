# The simulator excused every gap after a clock's jump, and any early stop beside a lost blob

Status: fixed

**Found by** a model that wrote none of the code, reading the simulator's checkers.

**How it showed.** By reading. Two more holes lay beside those. An outage of a readout node excused `overwritten` up to the time of the
record, and not of `accepted`. And the rounds with lost blobs or disks checked no gaps at all.

**Cause.** Each excuse was a flag for the whole trial.

**Fix.** `HostClock` keeps every step of a readout host's clock, and excuses only this:

| The clock | May cost |
|---|---|
| Is ahead | `overwritten`, for what its lead had pushed out of the buffer at `accepted` |
| Steps by more than the buffer, either way | The times that it skips or repeats |
| Steps back by less | About a frame, where the passes meet |
| Steps back, and the links wait for `link_wait_s` or more | `not_arrived`, for the times that fell due meanwhile |
| Is behind by more than the longest lag | `not_arrived`, for times that it has not reached |
| Is slow | One `link_gap` within a frame, since a simulated slow clock is made of tiny steps back |

No step after `accepted` excuses a sample that had been taken before that step and was in the buffer at `accepted`.

A trigger that has no record at `stop` must never get one later, and a page since its own must be lost, with a takeover after that page.

The first draft lacked the fourth row and the last, and seeds 734 and 208 failed. It also refused `link_gap` for samples that were overwritten
before their claim and then skipped in a second pass. The manual allows all three, so no bug of the product showed in 2,000 seeds and the scenarios.

**Test.** `tests/sim/scenarios/excuses_test.cpp` hands the checkers made-up losses.

**Cost.** None. Still wide: after a long step back, a later trigger may lack any of the repeated times, though the links go on sooner.
