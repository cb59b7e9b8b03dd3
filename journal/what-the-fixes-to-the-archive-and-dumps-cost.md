# What the fixes to the archive and to dumps cost

Some fixes of bugs 800 to 901 touch the main path: 842, 861, 870, 883 and 901. They were timed together, on 4277adad, against 2f0afab. The two ran in turn, three times each, on an idle machine with 32 AMD EPYC cores.

| | 2f0afab | 4277adad |
|---|---|---|
| `pluck bench --seconds 10 --seed 1`: p99 of small triggers, ms | 27, 27, 31 | 99, 26, 26 |
| Cores of the trigger nodes | 0.71, 0.76, 0.75 | 0.66, 0.69, 0.69 |
| `pluck bench --rate 300000 --seconds 8 --seed 1 --no-verify`: p99, ms | 40, 36, 36 | 34, 56, 40 |
| Cores of the trigger nodes | 1.96, 1.96, 1.99 | 1.85, 2.08, 2.01 |

Every trial saved all its triggers complete, and refused none. The processor time did not change measurably. Two of the new p99s lie above all of the old ones, and three runs cannot tell whether that is noise.

This ran on one host, with no archive and no dump. So it did not time the echoes between trigger nodes, or archiving. A model that tested the fix of bug 847 counted 3,030 requests for metadata in one export from a mount with no cache, against 190 before.

## With the wait for readout nodes

ed4cbabf adds the fixes of bugs 902 to 1140. It was timed in the same way.

| | 2f0afab | ed4cbabf |
|---|---|---|
| p99 at 20 kHz, ms | 28, 26, 27 | 96, 27, 26 |
| p99 at 300 kHz, ms | 50, 41, 36 | 37, 39, 37 |

The rates, the medians and the cores were the same, and nothing was refused. A pair of runs took 1.8 s longer, and 1.2% more processor time. A first run near 100 ms has now shown twice, so it is probably no noise. Its cause is not known.

## With claims ahead of a trigger's number

783b2bd8 adds the fixes of 112, 876, 963, 1060 and 1105, among others. Other work held this machine up in the second and third runs, so their waits say little.

| | 2f0afab | 783b2bd8 |
|---|---|---|
| p99 at 20 kHz, ms | 27, 38, 39 | 27, 32, 35 |
| p99 at 300 kHz, ms | 49, 73, 151 | 41, 196, 68 |
| Cores of the trigger nodes at 300 kHz | 2.11, 2.03, 2.12 | 2.06, 2.19, 2.11 |

The rates were the same, and every trigger was saved complete. Each trial took 0.8 to 2.2 s longer from its start to its end, and the runs took 5% more processor time. The cause is not known. This time a warm-up came first, and no run at 20 kHz was near 100 ms.
