# 1530: a test's median measured the machine

CI refused 049bdfec, which had passed elsewhere. In both cases of `test_a_module_in_trouble_makes_only_its_own_triggers_busy` the bystanders' median wait was 122 and 135 ms, against 100 and the probe's 17 and 19. No other test failed, and the logs were not kept. The test had [failed before](../tests-on-an-overloaded-machine.md) on full cores.

## What we tried

Our first guess was the 100 ms for which a job stays open while the builders have no room. But that median is 9 to 13 ms here, with either trouble and with none, and 19 with all 61 processes on one core.

Then a program of real-time priority took both of the cluster's cores in slices, as the host of a virtual machine does.

| Taken, of each | Median, ms: 049bdfec | 972fa891 |
|---|---|---|
| 4 of 8 ms | 38, 43 | |
| 8 of 12 ms | 92 to 113, in six runs | 93 to 117, in four |
| 8 of 10.5 ms | 225, 225 | |

The two troubles gave the same, and so did the two builds. A wait is a chain of many wake-ups, each of which can lose a slice, and the probe allows for the longest single loss. **That CI's machine was slowed in this way is inferred, and not shown.**

## The replacement

The workload, the troubles and the limit of 1 s on each wait are as they were. The median is now held to 1.5 times that of the same load without the trouble, and 30 ms more. That is measured before the trouble, and if it is missed, again in a new cluster: [an audit](../eighth-audit-of-changed-tests.md) showed that the same cluster will not do. On a sound machine that is 45 ms, where it was 100.
A wait that grew with and without the trouble alike would pass. So two scenarios in the simulator hold two thirds of the bystanders to 100 ms, and all to 1 s.
They first held all to 100 ms, which was a guess. There every port is slow, and beside a host whose replies take 700 ms the longest wait was about 310. We did not trace that.
