# A standby that should take over loses every swap to a busy leader

Status: fixed

**Found by** a model that wrote none of the code, from a test that failed on starved cores.

**How it showed.** The leader was cut off from two storage hosts that had both copies of some packs. Those triggers waited up to 6.4 s, where 2 are promised. The takeover came late, or only when the cut ended. 972fa891 did the same.

**Cause.** A claim swaps the whole value in etcd, so the standby must first have read the pages up to that value's head. A leader that is only partly cut off goes on swapping every 2 to 7 ms, and the claim then finds another value.
It won only in a pause. A trace showed two to five lost claims within 0.2 s. Pages that follow each other more closely, and decoding on workers, make such pauses rarer.

**Fix.** A standby says in its `Fitness` which epoch it challenges, and that leader hands over in the usual way. The standby still tries by itself too, since the path between the two may be broken.

**Options not built.** A leader that leaves pauses cannot know how long they must be. A standby that sends `AskHandover` needs no new field, but the log and the history would name an operator.

**Figures.** With this fix and [1482](1482-builders-prefer-an-unheard-node.md) alone, the waits stayed long, which led to [1481](1481-a-queued-message-counts-as-a-sign-of-life.md).
With all three, none of 12 trials waited over 2 s, at three clusters on four shared cores. The figures before the fixes were taken at four clusters, and do not compare.
At four clusters and a load average near 200, the cluster test still waited 3.1 s once. The offer came after 1.2 s, the hand-over took 0.7 s, and the opening pages 0.8 s. Those two usually took 0.1 to 0.3 s together.

**Test.** `Scenario.ABusyLeaderGivesWayIfItCannotReachEitherCopy` fails on all six seeds without the fix.

**Cost.** A field of version 6. A cluster of format 5 still has the race.
