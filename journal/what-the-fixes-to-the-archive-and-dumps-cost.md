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
