# A builder on several cores, and drift windows

A host with 30 links of 200 MB/s has 6 GB/s, and one core builds 1.4 to 3. The figures are from the quiet machine of [the cost of a byte](from-the-ring-to-two-copies.md), with every record verified.

## The design

A worker takes one part's reading of the rings: copying, summing, compressing and checking, straight into the pack's memory. The builder's own thread keeps all messages and decisions.
The simulator runs that work at once or up to 1 ms later, by its seed.

| When to use workers | Result |
|---|---|
| Whenever 8 MiB are waiting (f1ccec56) | Storage answers in bursts, so jobs come in bursts, and builders that would have kept up used them. Saturated, that gave 0.71, 0.74, 0.63 GB a CPU-second, against 0.76, 0.82, 0.59 without workers. |
| **Once the queue has not been empty for 10 ms, for a second** | Below |

Threads alone cannot do it. The leader allowed a builder 12 jobs of 2 MiB, and a job takes 16 ms until it is stored, which bounds it at 1.6 GB/s. So jobs now grow with the links that a builder has.

## Thirty links

`bench/cpu-per-byte.py --cases one-builder --saturate 14 --dir /dev/shm`, for 2 s on a measured waveform, asks for about nine tenths of all samples.

| | GB/s | Refused, of 131,000 | p99, ms | Cores of the builder |
|---|---|---|---|---|
| bae1f6b | 1.01, 0.96, 1.03 | 106,000 each time | 1,694, 1,795, 1,636 | 1.0 |
| 31ffd4b9 | 4.71, 4.47, 4.87 | 0, 0, 147 | 338, 466, 262 | 0.3, and 3.8 in workers |

**That does not quite keep up:** jobs waited 150 to 300 ms at the leader. Half of the workers were idle, and 12 jobs of 6 MiB in 16 ms are just that rate. So such a builder now gets 18 jobs.
By the same sum that allows 7 GB/s. **It has not been measured,** and neither has a second copy over a network at this rate, which the builder's one thread has to send.

## Drift windows

`pluck bench --mix drifts` has 98% of its bytes in drifts of 2.6 to 5.4 ms on all modules, three in ten of which overlap the last. The rest are windows of 1 µs on the same links.
`--cases striped-drifts` plays it on five loopback hosts with ten links of 200 MB/s each, at a mean of 220 MB/s a host before overlaps. That emulates half of a group.

| p99 in ms of the tiny triggers; of the drifts | Noise | Measured |
|---|---|---|
| bae1f6b | 59, 56, 71; 69, 75, 91 | 43, 45, 46; 65, 52, 60 |
| 31ffd4b9, with the huge pages that were taken out since | 90, 171, 186; 123, 143, 223 | 116, 51, 128; 144, 56, 119 |

Nothing was refused, and in a run on the busy machine 1.001 times the union was fetched. The expected faults, tiny triggers queued behind drifts and samples fetched twice, did not show.
The longer waits are in storing and committing, as in the other mixes of that series. Drifts that come together make the builders use their workers for over half of the work, which did not clearly shorten the wait.
