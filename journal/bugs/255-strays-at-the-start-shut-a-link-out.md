# Strays in a link's first moments shut it out for good

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A UDP link's clock was true throughout. Two packets in a row were stamped 90 ms ahead just after its first one, four more 0.6 s later, and from then on one in 50. None of its samples was kept for as long as that went on. Without the first two, only the strays were lost, as at 4f80566 with them. With a tenth of the packets misstamped at random from the start, and some loss or reordering, 10 of 12 links kept under two thirds, and two kept nothing; at 4f80566 each kept 72% or more. Some strays were also written as true, as they were before.

**Cause.** For its first 0.25 s a link has no usual lead, so `LeapWatch::trust` takes that of any stray that follows another. The link's true packets then seem 90 ms late, and one contradiction makes `stays_behind` (`ring/leap_watch.cpp:57`) begin a probation. They can never return to that pace, and each single stray begins the new time's second again (`Probation::follow_spell`). By reading, a real step is never believed either while a stray comes each second.

**Fix.** Until a link has a usual lead, a packet that is ahead of its host counts towards it only after four in sequence. In a probation, up to three packets that skip ahead neither serve the new time's second nor begin it again.

**Test.** `test_strays_at_the_start_do_not_shut_a_link_out.py`, and `PacedLinkTest.StraysNowAndThenDoNotKeepANewTimeFromBeingBelieved`.

**Cost.** Reasoned: a further step ahead begins its second three packets later.
