# One stray in a probation costs a second of true samples

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** A UDP link's clock was 0.3 s behind for 21 packets, one of which was stamped 90 ms ahead. Then it was true again. The next second of true packets was dropped as misstamped: 337 packets were missing. Without the stray, before the fix of [255](255-strays-at-the-start-shut-a-link-out.md), and at 2fe2898, 21 are. It also takes no step back: four strays in a row, and a loss and another stray among the next six packets. With a tenth of the packets misstamped at random, about one link in eight lost such a second in 6.5 s.

**Cause.** `Probation::follow_run` (`ring/probation.cpp:28`) sets `is_ahead_` for the stray. From then on a run may be true only if it goes back from the spell's end. The stray used to move that end, so the next packet did. Now `may_be_stray` keeps it out of the spell, so no packet goes back, `is_ahead_` is never cleared, and the old pace is believed only as a new time.

**Fix.** A run also counts as going back if it begins below the spell's strays. To restore `is_ahead_` would have missed the case in which it was set before the stray.

**Test.** `test_a_stray_does_not_hide_a_clocks_return.py`.

**Cost.** None.
