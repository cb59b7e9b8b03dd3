# The end of a delay is still a leap if packets are reordered

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** A UDP link was 20 ms ahead of its host, with true timestamps and packets of 8 samples, which a jitter of up to 8 ms reordered. A queue delayed them by 30 ms for 3 s, and then drained over 60 ms. No packet was lost, yet a second of them was dropped as misstamped. Without the jitter, or the lead, none was. Random stories showed it with a jitter of 1 ms, with a delay of 5 ms, and with packets of 16 samples; with losses, also for a link 5 ms ahead. In all, 13 of 168 links lost about a second. 4f80566 did the same in some of them.

**Cause.** `LeapWatch::judge_unsuspected` (`ring/leap_watch.cpp:53`) doubts any packet that is out of sequence, ahead of its host, and earlier than the usual lead, which the delay has lowered. Only `shows_hidden_leap` heeds the best pace of [189](189-end-of-a-delay.md). Doubted packets do not raise the usual lead, and four near each other begin a probation.

**Fix.** A packet that is no earlier than the best pace, and skips no further than `reorder_s`, is not doubted. That alone did not do: a pause before a packet that overtook another was taken for a loss that might hide a step back, and the best pace was forgotten. That now waits until the skipped packet is `reorder_s` overdue.

**Test.** `test_the_end_of_a_delay_on_a_reordering_path_is_no_leap.py`, and `ReorderingPath.TheEndOfADelayCostsNothing`.

**Cost.** Reasoned: under a delay, a stray or a leap that is ahead by less than both is treated as on a link that is not ahead of its host.
