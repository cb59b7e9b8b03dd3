# After several steps, a wrong time can be believed before it has lasted a second

Status: fixed

**Found by** the project's own `TrueClock` stories, with `--gtest_random_seed` from 1 to 100. CI runs none of these seeds.

**How it showed.** In process, 14 of 100,000 stories broke the test's rule. None lost the good samples of its calm end. In each the link's clock had made at least two steps.

| Stories | Kept |
|---|---|
| 17113 and 33535 for both kinds of source, and 32230 | A wrong time to which the clock came back, after it had been believed for lasting over a second. That is a return to the old pace, which the manual allows and the test's witness does not know. |
| 16730, 25113, 28542, 35802, 40390, 46324, 48744 | A wrong time that had lasted only 0.37 to 0.83 s since its last step |
| 29409, 42335 | A wrong time that had lasted 29 or 15 ms, and lay 16 or 8 ms from an earlier wrong one that had been believed |

**Cause.** The first two rows are confirmed by their fixes. The others come from reading the stories' packets.

| Stories | Cause | Now |
|---|---|---|
| 16730 | The clock stepped back while a backlog drained. Its packets took no time, so `Probation::undo_restart` took them for repeats. | Fixed |
| 25113 | The clock stepped back by 8 packets amid losses, so only three came a second time. | Fixed |
| 35802, 40390, 46324 | A loss covered a step back, all but at most two packets, so it looked like a delay. In 35802 and 46324 a small step ahead soon followed, and looked like a loss as that delay eased. | Open |
| 29409, 42335, 48744 | A wrong time had been believed. A delay brought the packets of a later wrong time to that pace, which counts as a return. | Open |
| 28542 | The clock left a wrong time and came back to it, and all but two packets in between were lost. Both stays were added up. | Open |

**Fix.** [Links now carry a count](../links-carry-a-count.md). Only fresh samples of one offset vote for it.

**Before that.** In part. A restart of the second is not undone by a packet that is over half its length earlier than the spell's best. And two packets that come a second time begin the second again, if the link goes on from them and is later than before. Of the 102,000 stories of seeds 0 to 50,999, those that break the rule fell from 14 to 12, and none is new. In each that is left, a loss or a delay at a time that was or would be believed gives the same timestamps and arrivals, but for two strays. No rule for those was found.

Two attempts failed. Allowing the packet after the repeats to be early by the slack did not mend 16730. Letting the two packets also show that the clock is no longer ahead kept a wrong packet in story 12112.

**Test.** The stories of `LinkStories`, and the same fault on real processes.

**Cost.** Reasoned: repeats or two strays that come just as a delay changes may begin the second again. In a tester's 1,000 stories with repeated packets, no more lost samples than before, with changing or with constant values.
