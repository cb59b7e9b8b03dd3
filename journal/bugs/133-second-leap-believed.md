# After one believed leap, later brief ones were believed too

Status: fixed

**Found by** a model that wrote none of the code, testing clients and links.

**How it showed.** A link was 60 ms ahead for 1.5 s, and 4.5 s later again for 0.4 s. A record in the second leap held wrong samples.

**Cause.** The usual lead was a maximum that fell by only a millisecond a second.

**Fix.** It is the greatest of the last one or two seconds of packets, and starts afresh when a new time is believed.

**Test.** `test_brief_wrong_clocks.py::test_a_brief_leap_is_not_believed_after_a_long_one_was`, and `PacedLinkTest`.

**Cost.** Reasoned: a link whose clock is ahead, and which drops a backlog that it has had for seconds, loses a further second.
