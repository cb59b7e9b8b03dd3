# The soak let a read fail without a cause, and had no long outage

Status: fixed

**Found by** a model that wrote none of the code, checking the soak against the manual.

**How it showed.** By reading. No episode could show that 2fe2898 loses accepted samples in a long outage ([43](043-outage-in-a-stall.md)).
The rule for `busy` had also been changed after seed 680370 failed, and had not run since.

**Cause.** Failed reads were only counted. No readout process was away for over 5 s.

**Fix.** A witness's read may fail only if it says that its run was released and that had begun, or if it waited the manual's 30 s through
faults. Two kinds of episode are new. In `long_outage` a readout or link process is out for 50 to 85% of the buffer, or 110 to 140%. In
`long_outage_in_stall` a readout process is out for longer than the buffer while all builders are, and comes back first, so it excuses nothing.
A seed therefore draws other episodes than before.

**Test.** `test_a_failed_read_needs_a_cause`, and these runs, once each, at load averages of 60 to 130. The first two are of the earlier soak.

| Build | Soak | Result |
|---|---|---|
| 4f80566 | 260 s, seed 684168 | Every promise holds in 16 episodes. **Not flat:** the waits in spills doubled as the load average rose from 0 to 95, and the leader went from 87 to 208 MB. |
| 4f80566 | `--power`, 300 s, seed 680370 | Holds in 32 episodes. All 511,081 `busy` have a cause. |
| 4f80566 | `--power --only long_outage long_outage_in_stall --rate 8000`, 260 s, seed 127266 | Holds in 17 episodes |
| 2fe2898 | `--power --only long_outage_in_stall --rate 2000`, 40 s, seed 1 | **Fails `no-gap overwritten`** 3,244 times, as it should |
| Both, side by side | 160 s, seed 5 | Both hold. The leader went from 78 to 108 MB on 2fe2898, and from 77 to 139 on 4f80566, which is **not flat**: its limit was 136. |

In both builds a leader on that machine gains free memory and gives it back again and again, down to about 90 MB on 2fe2898 and 105 on 4f80566.
The peaks in the stall were 258 and 305 MB. That looks like no leak, but the cause of the difference was not traced, and flatness has yet to be
judged on a quiet machine. No limit was changed.

**Cost.** None.

**Second review.** Another reader found the rule for reads and the new episodes stricter than before. The holes in the excuse for a long outage are in [107](107-accepted-in-an-outage.md).
