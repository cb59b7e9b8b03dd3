# A cap that measures the path

This cap has since been replaced by the fixed one, since it was no guarantee ([121](bugs/121-cap-overflows-shallow-queues.md)).

## The problem

On a path of 0.25 ms or more, a builder's cap grew until a shallow queue overflowed ([121](bugs/121-cap-overflows-shallow-queues.md)). The default should fit such a queue.

## Options

All figures are from the model in `cap_test.cpp`, for 10 s with replies of 32 KiB that do not shrink. Each cell has MB/s, and in brackets the replies that were lost.

| Port in MB/s, time of a reply, load | Queue | As before | Fixed at 128 KiB | **The path's bytes and 64 KiB** |
|---|---|---|---|---|
| 25, 3 ms, full | 256 kB | 25 (31) | 25 (0) | 25 (0) |
| 25, 3 to 4 ms, bursts of 6.5 MB | 256 kB | 13 (16) | 13 (0) | 13 (0) |
| 300, 3 ms, full | 256 kB | 165 (54) | 42 (0) | 299 (0) |
| 300, 4 to 6 ms, 52 MB/s asked | 256 kB | 52 (6) | **26** (0) | 52 (0) |
| 25, 3 to 13 ms, full | 256 kB | 22 (7) | 14 (0) | 22 (3) |
| 25, the same in bunches of 5 ms | 256 kB | 13 (10) | 10 (0) | 16 (2) |
| 300, the same | 256 kB | 17 (6) | 12 (0) | 17 (4) |
| 300, 3 to 4 ms, 131 MB/s asked in bursts of 6.5 MB | 256 kB | 127 (94) | **36** (0) | 127 (**111**) |
| 300, 4 to 6 ms, full | deep | 298 | **26** | 294 |
| 150, 3 to 43 ms, full | deep | 141 | **6** | 138 |
| 300, 3 to 43 ms, 52 MB/s asked | deep | 52 | **6** | 52 |

The plan was the fixed cap, which alone loses nothing whatever the sources do. But a builder of `full` needs 53 MB/s at 20 kHz, and a cap that stuck at 128 KiB
[once refused 18 to 68%](slow-hosts-and-hot-regions.md#machines-of-their-own). That is worse than the bug, so it stays an option.

The chosen cap uses Little's law. Every reply waits in the port's queue, so the quickest of a round, less the quickest ever, is the time spent there. The rest of the mean time is
the path's, and that share of the bytes under way needs no room in the queue. Only rounds in which requests kept waiting count: the first reply of a burst finds the queue empty, which is
probably why the earlier try with a limit of 10 ms still dropped packets. The old window stays as an upper bound, so losses still halve the cap.

| Allowance, and share of the replies' spread that is added | Result |
|---|---|
| 64 KiB, none | Too slow to fill uneven paths: 48% of the port after 2 s at 3 to 43 ms. Three tests failed. |
| 96 KiB, none | 87% there, and the same three failed |
| **64 KiB, an eighth** | All earlier tests pass unchanged |
| 64 to 96 KiB with a quarter, or 96 with an eighth | The same, with 4 to 10 losses in the fifth row instead of 3 |

## What it costs, and what stays

- With a deep queue a builder pulls 1 to 2% less. The cap grows by about 64 KiB in two times of a reply and fades in lulls, so bursts wait longer: at most 42 requests waited in the
  fourth row, against 32, and 717 in the last, against 573.
- Short paths, builders on the readout hosts and clusters on one machine behave as before.
- **It is no guarantee.** Uneven replies still overflow a shallow queue at a port that is nearly full, and in the eighth row no less than before. A receiver cannot know in advance which sources will answer together.
- No real long path was measured. The model's replies do not shrink, so real ones have more slack.
