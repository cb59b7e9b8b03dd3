# A leap ahead was believed after a host's clock was nearly corrected

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** A host went back 5 s and forward 4.7 s. Its link's timestamps were then 2 s ahead for a while, and complete records held those samples.

**Cause.** The allowance for a host that was set back only grew or was cleared, and leads were measured against it. So the link seemed to lag by 4.7 s, and its leap passed for a dropped backlog.

**Fix.** `LinkClock` keeps no allowance, but the link's time by the steady clock, so every later step counts by itself. `LeapWatch` compares arrivals by the steady clock, and takes a skip past the host's own clock for a leap. The kernel notes arrivals by the time of day, so a packet's time in the queue is now bounded by when that was last empty.

**Test.** `test_set_back_hosts.py::test_a_leap_ahead_is_not_believed_after_the_clock_was_nearly_corrected`, and `ClockStep`.

**Cost.** Reasoned: on a host that is set back, a link that drops a backlog loses a further second. A clock that is slewed back after a step moves the steady clock too, so the limit then stays wide. A leap within it is believed after its probation.
