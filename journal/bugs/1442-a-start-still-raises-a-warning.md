# A normal start can still raise a warning about a standby

Status: fixed

**Found by** `test_a_normal_start_raises_no_alarm`, which failed again on a busy machine after the fix of [721](721-a-standby-at-a-start-raises-a-warning.md).

**How it showed.** At a cluster's very first start, `status` showed `node_trouble` for a standby that was "catching up with the log".

**Cause.** Reading found two ways. It is not known which of them it was.

- A standby was ready as soon as another node had claimed the empty log, so the monitor took the start for over. It then emptied its ledger to read the first page, and forgot that it had been current a moment ago.
- `status` can have the standby's answer from before the start's end, and the monitor's from after it. Bug 721 had called that a wrong guess.

**Fix.** A ledger that has no page stays as current as it was. The monitor says how long ago the start ended, and that counts only for a poll that began later.

**Cost.** None.

**Tests.** `FollowerTest.OneThatKeptUpWithAnEmptyLogStillDoesWhileItReadsTheFirstPages` and `Alarms.AStartIsExcusedUntilItIsOverOrARunSuffers`. Both failed before the fix. The test that found it is unchanged.
