# The simulator excused every gap after a clock's jump, and any early stop beside a lost blob

Status: fixed

**Found by** a model that wrote none of the code, reading the simulator's checkers.

**How it showed.** By reading. Two more holes lay beside those. An outage of a readout node excused `overwritten` up to the time of the
record, and not of `accepted`. And the rounds with lost blobs or disks checked no gaps at all.

**Cause.** Each excuse was a flag for the whole trial.

**Fix.** `HostClock` keeps every step of a readout host's clock, and excuses only this:

| The clock | May cost |
|---|---|
| Is ahead | `overwritten`, for what its lead had pushed out of the buffer at `accepted`, unless its node surely knew the lead and had the room |
| Steps by more than the buffer, either way | The times that it skips or repeats |
| Steps back by less | About a frame, where the passes meet |
| Steps back, and the links wait for `link_wait_s` or more | `not_arrived`, for the times that fell due meanwhile |
| Is behind by more than the longest lag | `not_arrived`, for times that it has not reached |
| Is slow | One `link_gap` within a frame, since a simulated slow clock is made of tiny steps back |
| Is wrong twice in a row, or while its links or node have another fault | Any sample near that time. That is no promise of the manual; see below. |

No step after `accepted` excuses a sample that had been taken before that step and was in the buffer at `accepted`.

A trigger that has no record at `stop` must never get one later, and a page since its own must be lost, with a takeover after that page.

The first draft had only the rows for single steps, and about one seed in 2,000 failed. One failure was a bug of the product,
[183](183-return-from-a-leap.md). The others were losses that the manual allows, and gave the fourth row and the last two. Among them: a ring remembers where its frames lay
before three leaps only, so two leaps and returns within its length cost older samples that were not claimed, and those are listed as `link_gap`.

One rule was too strict. `saved` may say that a record is incomplete if one of its packs is lost, and passes just then. The pack must have been
lost by the time of the answer.

**Test.** `tests/sim/scenarios/excuses_test.cpp` hands the checkers made-up losses.

**Cost.** None.

**Left.** The simulator excuses more than [the manual](../../docs/operate/links.md) allows, so it does not show that the manual holds in these cases:

- Two wrong settings in a row, or one beside another fault of its links or node, excuse a gap with any reason but `excluded` and `readout_unreachable`. That reaches from
  a ring's length before the first until a ring's length, `link_wait_s` and 1 s after the clock is right, and further by its offsets. Only samples that were
  claimed and written before are safe. The manual makes no such exception.
- One step excuses those same reasons, and a long step back all of the repeated times. The manual allows gaps while the links wait, and then one sample.
- A lead excuses nothing only if it is steady and 0.2 s from both zero and the buffer, there are three readout nodes or more, the others' clocks are right,
  none is unreachable, one leader stays at work, and `hold_s` has room for all open windows. Few random trials are that calm, so the fix of
  [53](053-host-ahead-by-less-than-the-buffer.md) still rests on `test_host_ahead.py`.
- Where disks are wiped, the time of a pack's loss is not known, so a false "incomplete" before the wipe passes. So does one for a trigger that a salvage takes.
  Nothing requires "incomplete" when a pack is lost.

**The mutations.** Since 2fe2898 ten mutations moved from the simulator to unit tests, and two became one when their two conditions became one key.
Those eleven are caught by unit tests that pass without them. One entry is looser than it was: "a record uses a pack of another run" also
mixes up triggers that want only some links, and a scenario of that kind catches it first. With only the run left out of the key,
`PlannerTest.ALongWindowIsFetchedAgainForAnotherRun` fails, so the rule is still tested.
