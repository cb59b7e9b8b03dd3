# On a host that was set back, one late packet ended its links

Status: fixed

**Found by** models that wrote none of the code, testing the samples' path and following up leads.

**How it showed.** After a step back of 0.3 s, a delay of 0.25 s made every later sample `not_arrived`. A source that wrote every 250 ms lost 60% for good. Two packets stamped an hour ago made a ring unreadable.

**Cause.** One late packet cleared the allowance for the step, or was judged without it. Outside sources measured the step without the steady clock.

**Fix.** `LinkClock` keeps the highest difference between the time of day and the steady clock that the link has kept up with. That is no sum of steps, so nothing accumulates, and lateness cannot lower it. It is given up only when the link has sent nothing but the host's new time for 50 ms, and taken up again if the link returns. To clear it once the link has seemed to agree for a while was dropped on paper: a long delay looks the same.

**Test.** `test_set_back_hosts.py`, and `ClockStep`, which also has the source that writes seldom.

**Cost.** Reasoned: a link that follows its host back loses 50 ms more. An outside source reads the steady clock at each write.
