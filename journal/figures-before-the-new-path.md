# Figures from before the new data path

These stood in the manual up to commit 88ce916, and the numbers of the targets are those of that time. Waits are p50 / p99 / maximum in ms, on `wide` at 20 kHz
unless stated. The baseline is commit 71f24f4: one request for each trigger and readout node, with no sharing, no credit and no compression.

| Hardware | Is |
|---|---|
| Quiet | A 32-core AMD EPYC virtual machine that runs every node and nothing else, on a shared host. **Its disk takes 2 GB/s for the first 11 to 16 GB, and then about 0.45 GB/s,** whoever writes. |
| Busy | The same kind of machine, shared with builds and tests |
| Separate | AMD EPYC virtual machines of 2 to 8 cores, each moving about 300 MB/s, with round trips of 1 to 6 ms |

## The targets

| # | Target | Result | Pluck | Baseline | Hardware |
|---|---|---|---|---|---|
| 1 | Sustain 200 kHz, and 3 times the baseline | **Met:** 3.3 times at best | 590 kHz at best, 530 below any failure | 180 kHz at best, 150 below any failure | Quiet |
| 2 | p99 of 50 ms on `mixed` | **Met** | 15.1 to 20.4 ms in four runs; full detector 14.9 to 29.9 | 13.1 to 16.0; 12.9 to 15.1 | Quiet |
| 3 | Store 80% of what `fio` syncs | **Met** | 93% and 119% in compressed bytes, which are 2.4 and 3.0 times `fio` in samples | | Quiet |
| 4 | Twice flesnet's bytes per CPU-second | **Missed** | 1.22 to 1.38 GB from local rings, and 0.59 to 0.71 over TCP. flesnet, in turn: 1.13 to 1.42 over TCP at its best, and 2.6 to 3.2 within one process. | | Busy, while idle |
| 5 | `hot`: bystanders' p99 within 1.5 times | **Met** | 1.04 times for 60 s; 1.10 and 1.11 for 6 s | 1.66 to 2.76 for 6 s | Quiet |
| 6 | Fetch within 1.05 times the union | **Met** | 1.000 on `hot` and `overlap`, in every run | 5.7 and 38.9 | Quiet |
| 7 | `incast`: p99 within 1.5 times, under 0.1% dropped | **Met** | 1.33 times, and 1.06 to 1.24 in four runs of 0.1.0; 0.000% | 111 times; 21.7% | Quiet |
| 8 | `overload`: save 90% | **Met in 4 runs of 6** | 107% of 520 kHz. In 0.1.0, 145% of 500 kHz, and 58, 75, 100 and 111% of 590 kHz. | 98% of 140 kHz | Quiet |
| | … all complete, normal after 2 s | **Met** | Within 1 s in all six | 7 s | Quiet |
| | … flat memory | **Missed** for a buffer's length | Rises from 0.45 GB to between 1.0 and 1.3, and levels off | 0.23 to 1.3 GB | Quiet |
| 9 | A node killed or paused: longest wait 2 s | **Met** | 0.90 s at 275 kHz, nothing lost | | Quiet |
| | … or cut off | **Met** | 0.72 s at 295 kHz, nothing lost; 1.70 s at 280 Hz on an earlier build | | Quiet; separate |
| 10 | 1,500 readout processes: p99 250 ms | **Met** | `mixed` 80 to 91, `hot` 81 and 144, `incast` 173 to 241 ms, for 10 to 30 s | | Quiet |
| 11 | 4 times the machines, 3.5 times the bytes | **Met** | 6 times or more, from a weak start | | Separate |
| 12 | 50 million records: a record in 100 ms | **Met** | Median 21 to 25 ms, longest 62, of 400 lookups | | Quiet |
| | … takeover in 2 s | **Met** | 0.58, 0.62 and 0.67 s, live at 400 kHz | | Quiet |
| | … export at half the disk's speed | **Missed** on small records | 0.11 GB/s in 0.1.0, and now a quarter more for each core; 45 to 60% of the disk on large records | | Busy |

## Rate and wait (1, 2)

`pluck bench --rate R --seconds 30`, quiet, the two builds in turn on each of two machines. Every sample was verified, and no record
was incomplete.

![The p99 of the wait against the offered rate](wait-against-rate.png)

| Build | Machine | Offered, kHz | Wait | Stored, GB/s | Held |
|---|---|---|---|---|---|
| Pluck | First | 520 | 19 / 35 / 90 | 0.49 | yes |
| | | 530 | 21 / 37 / 65 | 0.49 | yes |
| | | 580 | 21 / 1,946 / 2,040 | 0.51 | no: 0.7% refused |
| | | 590 | 23 / 44 / 73 | 0.53 | yes |
| | Second | 550 | 22 / 797 / 972 | 0.51 | no |
| | | 600 | 21 / 1,002 / 1,240 | 0.54 | no |
| | | 660 | 27 / 3,070 / 3,186 | 0.51 | no: 9% refused |
| Baseline | First | 140 | 13 / 23 / 39 | 0.49 | yes |
| | | 150 | 14 / 24 / 40 | 0.53 | yes |
| | | 160 | 16 / 29 / 48 | 0.56 | yes |
| | | 180 | 17 / 39 / 98 | 0.63 | yes |
| | Second | 160 | 17 / 1,510 / 1,568 | 0.54 | no |
| | | 180 | 21 / 2,106 / 2,273 | 0.58 | no: 3% refused |
| | | 200 | 26 / 2,500 / 2,582 | 0.61 | no: 9% refused |

**The limit is the disk,** for both builds: a run holds if it ends before the disk slows down. The baseline never failed on the first
machine, so its limit there may be higher, and the ratio lower. On a third such machine 0.1.0 failed
at 500 kHz. With the records on tmpfs, which is no product figure, it held 750 kHz for 12 s and saved 891 kHz at most. The baseline's leader fills a core at
about 230 kHz, and has held 200 kHz on a machine whose disk kept up.

At 590 kHz, records hold 21.4 million fragments and 0.95 GB a second.

| At 590 kHz | Link | Readout | Trigger | etcd | Builder | Storage |
|---|---|---|---|---|---|---|
| Cores | 1.14 | 1.10 | 2.41 | 0.94 | 1.06 | 1.01 |
| Peak memory without rings, MB | 14 | 20 | 706 | 53 | 30 | 25 |

## Overload (8)

`pluck bench --mix overload --rate R`, quiet. One run was verified. At the peak, accepted triggers have a p99 near 0.3 s,
against 6 s in the baseline.

The limit is the leader's thread. Any decision may be a retry, so even a refusal costs it about a fifth of an acceptance. At
3 MHz, refusals take half of it or more. At 4 MHz it saved 432 kHz, and where it cannot even refuse as fast as decisions come,
it saves next to nothing until the overload ends.

Memory grows for about 12 s after any rise in rate, because the leader remembers a buffer's length of keys and fetched
ranges. In the run of 50 million records it was flat, but for the storage nodes' index, which grew from 11 to 17 MB.
A node gives back most of a backlog's memory 15 to 30 s after it, pausing for about 0.2 ms for each MB.
In the 30-minute [soak](../docs/internals/testing.md#the-soak) the leader went from 46 to 53 MB, a storage node from 6 to 10, and an etcd member from 18 to 36.
That passed the soak's rule, but etcd's rise [fails it in some runs](memory.md#etcd-still-fails-the-rule-in-some-runs).

## Separate machines (11)

![Bytes stored against the number of machines](bytes-against-machines.png)

The plot is `pluck bench -c FILE --mix bulk --seconds 6` at 200 MB/s a link, offered more than it can take, before packs were
compressed. Six machines are a weak start, as every pack waits for the slower of two disks. From 12 to 24 the factor is 2.0 to 2.2.

## The other targets

| # | Command | Limit | Runs |
|---|---|---|---|
| 2, 5, 6 | `pluck bench --mix MIX --seconds S`, with 8 s for `mixed` and 3 s for `overlap`; `--mix bystanders` for them alone | Two syncs and a commit; the union of the windows | [Final figures](final-figures.md), [sharing](sharing.md) |
| 3 | `bench/disk-share build/pluck /var/tmp`, on `deep` | The disk | [Bytes](bytes.md) |
| 4 | `taskset -c 0-7 build/bench-building`, on `deep`, with `--uncompressed` and `--over-tcp` | Compressing and checking each piece; over TCP, three copies of each sample | [Bytes](bytes.md) |
| 7 | `bench/incast.py --seconds 10 --rounds 3`, with 150 readout nodes | The port's time for a job's bytes | [Incast](incast.md) |
| 9 | `bench/faults.py build/pluck`; cuts as in `tests/cluster/test_partitions.py` | Noticing the silence | [Final figures](final-figures.md), [real machines](real-machines.md) |
| 10 | `pluck bench --readouts 1500 --mix MIX` | The builders' cores, at 1,500 requests for each job | [Many readout nodes](many-readouts.md) |
| 12 | `bench/long-run.py build/pluck FOLDER --rate 400000`; `pluck export` | The HDF5 library's time for each object | [Long runs](long-runs.md), [export](export.md) |

`bench/plot.py` draws the plots from the CSV files beside it, and needs Matplotlib.
