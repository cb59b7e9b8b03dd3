# A clock that is half corrected from beyond the ring is believed

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A UDP link was an hour behind for 0.3 s, and then 64 ms behind for 0.3 s. A complete record in the second stretch held samples of another time. From 1 s behind it is caught, since the fix of [146](146-half-corrected-clock.md).

**Cause.** A step back begins a probation only if a packet contradicts the ring. The ring has nothing for times older than itself, or in a gap, so those packets count as late, however many come in sequence. What follows looks like a delayed link after a loss.

**Fix.** A packet that lies over a second behind its link, where the ring has nothing, is counted as late and not judged. Four in a row begin a probation, as those that are too early do, and one piece of an outside source does. They serve none, so the old pace is kept however long they last, and the true clock is believed at once.

**Test.** `test_a_clock_from_far_behind_is_not_believed_half_corrected.py`, and `TrueClock.AClockFromBeyondTheRingIsBelievedOnlyWhenItIsRight`.

**Cost.** Reasoned: a link that sends such old samples again, and then a backlog, loses up to a second of that. A step back by less than a second, wholly into a gap, is still taken for late packets.
