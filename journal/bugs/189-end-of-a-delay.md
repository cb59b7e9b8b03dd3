# The end of a delay is taken for a leap

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A UDP link's clock was 20 ms ahead of its host's, and every timestamp was true. A queue delayed its packets by 30 ms for 3 s, and lost five of them. When it emptied, a second of good packets was dropped as misstamped. So it was with 5 ms ahead, a delay of 4 ms and packets of 8 samples, and for a link that lost packets while it caught up. Before the fix of [146](146-half-corrected-clock.md) only the five were missing.

**Cause.** `LeapWatch::shows_hidden_leap` holds each packet for up to 2 s after any skip against the pace from before it, which a delay of a second or two has lowered. Its only other test is that the packet is ahead of the host's clock, as all packets of such a link are. Outside sources run the same code.

**Fix.** `LeapWatch` also remembers the link's best pace of the last 30 to 60 s, and a packet that is no earlier than that shows no hidden leap. It forgets that pace at whatever may be a step of the clock: a probation, a new sender, or a loss after which the link is later than before. The size of the skip could not serve, since a loss may be longer than the delay.

A delay that ends with a loss of at most `reorder_s` is believed too, [as if packets were overtaken](268-end-of-a-delay-with-reordering.md). That does not hold for a minute after a new time was believed: the randomized test showed that a probation's best pace may be from before a hidden step back. To believe longer losses was tried and taken back, since a leap of 26 ms under a delay then left 97 wrong packets.

**Test.** `test_the_end_of_a_delay_is_no_leap.py`, and `TrueClock.AVaryingDelayCostsNoPackets`. The randomized test had only asked that no wrong sample be kept, and that the calm end be whole. Its rule is unchanged, and it passes 24,000 more stories.

**Cost.** Reasoned: a clock that was slewed back within that minute may leap ahead by as much under a delay, which gives the same packets as a loss. Where the best pace is forgotten, the end of a delay [still costs a second](246-end-of-a-forgotten-delay.md).
