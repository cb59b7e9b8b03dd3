# After several steps, a wrong time can be believed before it has lasted a second

Status: open

**Found by** the project's own `TrueClock` stories, with `--gtest_random_seed` from 1 to 100. CI runs none of these seeds.

**How it showed.** In process, 14 of 100,000 stories broke the test's rule. None lost the good samples of its calm end. In each the link's clock had made at least two steps.

| Stories | Kept |
|---|---|
| 17113 and 33535 for both kinds of source, and 32230 | A wrong time to which the clock came back, after it had been believed for lasting over a second. That is a return to the old pace, which the manual allows and the test's witness does not know. |
| 16730, 25113, 28542, 35802, 40390, 46324, 48744 | A wrong time that had lasted only 0.37 to 0.83 s since its last step |
| 29409, 42335 | A wrong time that had lasted 29 or 15 ms, and lay 16 or 8 ms from an earlier wrong one that had been believed |

**Cause.** For 16730 it is `Probation::undo_restart`, as [267](267-repeats-keep-a-probation-from-ending.md) says: the story passes without it. The others fail without it too, and are not traced.

**Fix.** Not tried.

**Test.** `TrueClock.AfterSeveralStepsANewTimeIsStillBelievedTooSoon` expects two of the stories to fail.
