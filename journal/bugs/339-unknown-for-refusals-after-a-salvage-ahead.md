# After a salvage under a clock that was ahead, fresh decisions get `unknown` instead of their refusal

Status: a limit, stated in the promises

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The readout host was an hour ahead at a `salvage`, and then restarted with the right time. A fresh decision with no run open, or in a pause, ended in `unknown` instead of `no_run` or `paused`, 4 times of 4. Triggers that can be accepted still are. By reading, it covers `busy` and `too_large` too, and lasts until the clock reaches the time of the salvage.

**Cause.** The fix of [113](113-what-a-loss-costs.md) refuses no decision from before the salvage, since the lost pages may have accepted it (`may_be_from_lost_tail` in `trigger/intake/judge.cpp`).

**Fix.** One was tried and not kept: to doubt only `too_late` while the clock precedes the salvage. The fresh decision then got `no_run`, but the retry of a decision that the lost pages had saved under the clock that was ahead no longer ended in `unknown` either. Nothing that is left tells the two apart, since only the lost pages knew their clock, and a false refusal is worse than `unknown`.

**Test.** `test_refusals_after_a_salvage_under_a_clock_that_was_ahead.py`. Its first test fails with that attempt, and its second shows the cost.

**Cost.** None.
