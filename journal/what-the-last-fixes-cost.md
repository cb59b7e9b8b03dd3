# What the last fixes cost

e2228ad7 was timed against the release, 2f0afab. Both held 20 kHz and 300 kHz, and refused nothing. e2228ad7 used 30% more shared memory, and its runs took 7% longer.

## Method

The commands are those of [the last timing](what-the-fixes-to-the-archive-and-dumps-cost.md). Each commit was built with `make build CMAKE_FLAGS=-DPLUCK_TESTS=OFF`. One run is these two trials:

```sh
pluck bench --seconds 10 --seed 1                            # 20 kHz
pluck bench --rate 300000 --seconds 8 --seed 1 --no-verify   # 300 kHz
```

The commits ran in turn, 2f0afab first: one warm-up each, then three runs each. The virtual machine had 32 AMD EPYC cores and 128 GiB, and ran nothing else. Its host was shared.

## Results

The rate is in complete records a second. The p99 is that of small triggers. Cores are those of the trigger nodes.

| Trial | Commit | Run | Rate | Refused | p99, ms | Cores |
|---|---|---|---|---|---|---|
| 20 kHz | 2f0afab | warm-up | 19,990 | 0 | 25.8 | 0.65 |
| 20 kHz | 2f0afab | 1 | 19,993 | 0 | 25.0 | 0.62 |
| 20 kHz | 2f0afab | 2 | 19,996 | 0 | 25.7 | 0.66 |
| 20 kHz | 2f0afab | 3 | 19,980 | 0 | 26.7 | 0.75 |
| 20 kHz | e2228ad7 | warm-up | 19,996 | 0 | 119.5 | 0.71 |
| 20 kHz | e2228ad7 | 1 | 19,996 | 0 | 26.6 | 0.73 |
| 20 kHz | e2228ad7 | 2 | 19,985 | 0 | 30.4 | 0.77 |
| 20 kHz | e2228ad7 | 3 | 19,984 | 0 | 28.2 | 0.79 |
| 300 kHz | 2f0afab | warm-up | 299,643 | 0 | 42.2 | 1.82 |
| 300 kHz | 2f0afab | 1 | 299,501 | 0 | 45.4 | 1.87 |
| 300 kHz | 2f0afab | 2 | 299,570 | 0 | 34.1 | 1.83 |
| 300 kHz | 2f0afab | 3 | 299,432 | 0 | 47.2 | 2.11 |
| 300 kHz | e2228ad7 | warm-up | 299,510 | 0 | 37.0 | 2.01 |
| 300 kHz | e2228ad7 | 1 | 299,461 | 0 | 52.7 | 1.97 |
| 300 kHz | e2228ad7 | 2 | 299,634 | 0 | 77.1 | 2.03 |
| 300 kHz | e2228ad7 | 3 | 299,412 | 0 | 34.3 | 1.89 |

The next times cover both trials of a run, with start and shutdown. CPU time is that of the whole machine. The last column is how long its cores waited for the host's.

| Commit | Run | Wall time, s | CPU time, s | Waited, s |
|---|---|---|---|---|
| 2f0afab | warm-up | 38.1 | 231.7 | 1.2 |
| 2f0afab | 1 | 38.3 | 230.3 | 2.2 |
| 2f0afab | 2 | 37.8 | 234.0 | 0.1 |
| 2f0afab | 3 | 40.7 | 274.3 | 2.2 |
| e2228ad7 | warm-up | 41.1 | 265.8 | 2.7 |
| e2228ad7 | 1 | 40.9 | 259.3 | 0.2 |
| e2228ad7 | 2 | 41.4 | 268.3 | 9.2 |
| e2228ad7 | 3 | 41.0 | 271.1 | 0.6 |

Every trigger was saved complete. The trials at 20 kHz were verified, with no faults. Those at 300 kHz were not verified.

Shared memory (rings, holds, etcd) was 20,477 MB in every trial of 2f0afab, and 26,706 MB in every trial of e2228ad7.

## What follows

The medians leave out the warm-ups.

- Both rates still hold.
- The median wall time rose from 38.3 s to 41.0 s. Every new run took longer than every old one.
- The median CPU time rose by 15%, from 234 s to 268 s. That lies inside the old range, 230 to 274 s. Three runs can neither show a cost nor rule one out.
- At 20 kHz the median p99 rose from 25.7 ms to 28.2 ms. At 300 kHz it rose from 45.4 ms to 52.7 ms. Both new medians lie above the old range, but the ranges overlap. The highest timed p99s came in the run that waited most for the host.
- The first trial of e2228ad7, a warm-up, had a p99 of 119.5 ms. The last timing saw a first run near 100 ms twice.

The shared memory is by design, since each link has a second hold for dumps. The causes of the other differences were not looked for. This ran on one host, with no archive and no dump. It says nothing about those, or about a network.

## After the fixes of 1440 to 1463

9d1b9388 was timed against 2f0afab in the same way. Nothing was refused, and every trigger was saved complete. **One of its three runs did not hold 300 kHz.** The cause was not looked for. Both commits were slower on this machine than above.

| Commit | Run | p99 at 20 kHz, ms | Rate at 300 kHz | p99 at 300 kHz, ms | Wall time, s | CPU time, s |
|---|---|---|---|---|---|---|
| 2f0afab | 1 | 31.5 | 299,429 | 90.2 | 40.1 | 291 |
| 2f0afab | 2 | 39.3 | 299,092 | 148.9 | 40.7 | 308 |
| 2f0afab | 3 | 38.5 | 299,344 | 40.4 | 39.5 | 278 |
| 9d1b9388 | 1 | 45.1 | 261,110 | 1,275.1 | 43.4 | 308 |
| 9d1b9388 | 2 | 38.5 | 298,866 | 96.5 | 43.0 | 311 |
| 9d1b9388 | 3 | 28.2 | 299,359 | 41.2 | 41.2 | 283 |

The median wall time is 7% longer and the shared memory 30% larger, as before. The median CPU time is 6% longer.
