# Losses and a varying delay keep a probation from ending

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A UDP link's clock stepped 50 ms ahead and stayed. In each 0.8 s a queue delayed its packets by 20 ms for half the time, and lost five. None of its packets was kept for as long as that went on. Before the fix of [146](146-half-corrected-clock.md) it lost a second. After [a false start](189-end-of-a-delay.md) it takes no clock fault: a link 20 ms ahead with true timestamps had all of a 7 s window `not_arrived`, where it used to lack 0.14 s.

**Cause.** `Probation::Spell::add` lowers the spell's pace to that of any 125 ms of delayed packets. After a skip, `follow_spell` takes the end of that delay for a further step, and begins the second again. Once a packet has come early, only going back counts as a return, so there is no other way out.

**Fix.** A packet that only comes back to the spell's best pace begins the second again once. From then on the pace no longer follows delays, so only an earlier packet than all before, or a step back, begins it again. When the new time is believed, its best pace is [remembered](189-end-of-a-delay.md), or the end of the next delay would begin another probation.

**Test.** `test_a_new_time_is_believed_on_a_busy_network.py`, and `TrueClock.AVaryingDelayCostsNoPackets`.

**Cost.** Reasoned: on such a network a step costs up to about three seconds, not one. After that one new start, a step back that a loss covers may be undone unseen, as the end of a delay.
