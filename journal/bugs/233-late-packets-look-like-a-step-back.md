# Four very late packets cost a second of good ones

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** Four packets of a UDP link were held up for 1.5 s and then came together, while the link's others were delayed by 15 or 30 ms. Every timestamp was true, and nothing was sent twice. A second of the good packets was dropped as misstamped. Before the fix of [206](206-half-corrected-from-far-behind.md) only the four were missing. So it is now if they are 0.5 s late, or if nothing is delayed.

**Cause.** `LeapWatch::note_if_too_late` (`ring/leap_watch.cpp:156`) begins a probation at any four such packets in a row, though the link goes on in sequence from its front straight after them. The probation ends only at the best pace of the last second or two, so any delay of over three packets or 2 ms keeps it going. `begin_probation` also forgets the best pace of [189](189-end-of-a-delay.md). By reading, one late piece does the same to an outside source.

**Fix.** If nothing but such packets began the probation, and the next packet goes on in sequence and is no later than the last before them, the probation is undone. A clock that had been away would have used up that time.

**Test.** `test_late_packets_cost_no_later_ones.py`.

**Cost.** Reasoned: none. A delay that begins at the very moment of the late packets gives the same packets as a half-corrected clock, and is taken for one.
