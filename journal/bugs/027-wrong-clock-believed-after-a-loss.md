# One overtaken packet, or three lost ones, made a wrong clock believed

Status: fixed

**Found by** a model that wrote none of the code, testing the samples' path.

**How it showed.** A link's timestamps were 0.2 s back for 0.8 s, and three packets were lost meanwhile. Nine complete records held samples from outside their windows.

**Cause.** Any packet that did not continue the doubted run ended the doubt.

**Fix.** `LeapWatch` remembers the leap's size. The doubt ends only with four packets in sequence that jump back by about that much, and arrive when true ones would. The sorter sets those aside and then uses them, so the return costs nothing. The lead alone would not do, since a delayed packet of a clock that is ahead has the usual one.

The same kind of mistake: a clock that stayed back was believed after its probation, and then went on right after its own first pass. That now leaves a gap.

**Test.** `test_link_leaps.py::test_a_clock_that_went_back_is_not_believed_after_a_loss_or_a_swap`, and `PacedLinkTest`.

**Cost.** Reasoned: a return that a delay or a loss disguises is believed up to a second later. A clock that stays back is doubted again for as long as it contradicts the ring, which can cost a further second.
