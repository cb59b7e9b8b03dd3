# A clock that was half corrected, or overcorrected, was believed at once

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A UDP link was 200 ms behind for 0.3 s and then 64 ms behind for 0.3 s. A record in the second stretch held samples of another time. So did one after 80 ms ahead and then 64 ms behind.

**Cause.** `LeapWatch` took any jump of over half the leap for the return, and its test of the pace allowed lateness.

**Fix.** This was the third repair of one rule, so the rule was replaced. `Probation` no longer looks at the leap's size. A return is four packets in sequence that arrive at the old pace, neither earlier nor later. Otherwise the clock must keep to one time for a second of packets, and any further step begins that second again.

A randomized test against the true clock then found these, in that new code:

| What got wrong samples kept | Now |
|---|---|
| A leap ahead during a delay, since packets in sequence were never early | For a second or two after a skip, a return or a restart, they are held against the pace from before it |
| A straggler of the wrong clock that came after the return | The hole is given up at the return |
| Packets over 100 ms ahead, which the watch never saw, and then a delay | They begin a probation |
| A step during the probation that losses half hid | Packets that come a second time are counted across holes |

Reading found two more. A restart of the link process or a change of sender ended the doubt, which is now a sign in the word of the usual lead. And a step back of which fewer than four contradictions arrived was believed.

Five other failures were the test's: its witness did not know that a loss or a delay gives the same packets. It passes 36,000 stories, and runs 1,000 of them in CI.

**Test.** `test_half_corrected_clocks.py`, and `TrueClock` in `tests/unit/link`, for which `--gtest_random_seed` gives other stories.

**Cost.** Reasoned: a link that returns later than its old pace by over three packets and 2 ms, and stays so, loses a second. So does one that was over 100 ms ahead and returns at another pace. The second is counted in packets, so it is longer on a link that loses some.
