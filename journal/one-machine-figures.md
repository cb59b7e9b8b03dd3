# One machine: 97f9bd4 beside 88ce916

The machine was a 32-core AMD EPYC virtual machine with 125 GB, Linux 6.18 and ext4. It ran nothing else, but its host had other tenants.
Its [disk slows to 0.45 GB/s after 11 to 16 GB](bytes.md#the-stall-after-13-gb-is-the-disks). Both builds are GCC's at `-O2`.

There were three rounds, each of all trials on 88ce916 and then on 97f9bd4, with the seeds 771903401, 771903402 and 771903403. Cells list the rounds in
order, and no run is left out. Waits are p50 / p99 / longest of small triggers, in ms. Each trial's data was deleted after it.
**Every saved record was verified, and no check failed.**

The machine's processors waited for the host's for 77, 22 and 5 s in all during the rounds of 88ce916, which took about 250 s each.
During those of 97f9bd4, of 330 to 430 s, they waited 182, 15 and 60 s.

## 450 kHz no longer held

`pluck bench --rate 450000 --seconds 30`, first in each round, after at least half a minute without a load on the disk. Nothing was refused.

| Build | Held | Waits | Seconds with a p99 over 250 ms | Stored, GB | Busiest trigger node, cores |
|---|---|---|---|---|---|
| 88ce916 | yes | 18 / 31 / 72 | none | 13.2 | 1.31 |
| 97f9bd4 | **no** | 28 / 902 / 1,087 | from 27 | 14.3 | 1.50 |
| 88ce916 | yes | 19 / 29 / 45 | none | 13.2 | 1.31 |
| 97f9bd4 | **no** | 32 / 516 / 774 | from 28 | 14.3 | 1.55 |
| 88ce916 | yes | 18 / 27 / 47 | none | 13.2 | 1.29 |
| 97f9bd4 | **no** | 26 / 442 / 613 | from 29 | 14.3 | 1.45 |

Each stall began after about 13 GB, which looks like the disk, and 88ce916 ends just there. That was not traced. The longer median and the leader's
extra 15% are not explained by it.

## From the rings to two synced copies

`bench/cpu-per-byte.py PLUCK --cases CASE --repeats 1 --seconds 4`, on the disk, with the script of 97f9bd4 for both. **Every target is missed.**

| Case | Target | Build | GB for each CPU-second | Median | GB/s | p99 | Refused |
|---|---|---|---|---|---|---|---|
| `saturated` | 1.0 | 88ce916 | 0.524, 0.403, 0.430 | 0.43 | 3.24, 2.14, 1.83 | 323, 1,845, 1,820 | 0, 19,236, 33,787 |
| | | 97f9bd4 | 0.629, 0.694, 0.485 | **0.63** | 3.32, 3.44, 2.09 | 196, 336, 1,451 | 0, 0, 26,645 |
| `paced` | 0.8 | 88ce916 | 0.421, 0.357, 0.356 | 0.36 | 0.89, 0.89, 0.91 | 33, 45, 53 | 0 |
| | | 97f9bd4 | 0.467, 0.440, 0.465 | **0.47** | 0.89, 0.89, 0.91 | 29, 31, 31 | 0 |
| `tcp` | 0.75 | 88ce916 | 0.208, 0.184, 0.201 | 0.20 | 1.50, 1.34, 1.44 | 1,896, 1,854, 2,106 | 35,809, 35,011, 39,567 |
| | | 97f9bd4 | 0.187, 0.203, 0.166 | **0.19** | 1.16, 1.25, 0.98 | 2,366, 2,248, 2,215 | 44,578, 42,098, 45,808 |
| `striped-saturated` | 1.0 | 88ce916 | 0.186, 0.200, 0.213 | 0.20 | 1.56, 1.67, 1.75 | 1,913, 1,720, 1,929 | 35,745, 31,748, 35,737 |
| | | 97f9bd4 | 0.487, 0.455, 0.476 | **0.48** | 3.10, 2.73, 2.89 | 633, 1,242, 1,019 | 0 |
| `striped-paced` | 0.8 | 88ce916 | 0.180, 0.160, 0.164 | 0.16 | 1.11, 1.11, 1.13 | 100, 96, 146 | 0 |
| | | 97f9bd4 | 0.432, 0.481, 0.396 | **0.43** | 1.10, 1.10, 1.12 | 59, 67, 90 | 0 |

**With the fetch over TCP, 97f9bd4 moved a fifth less than 88ce916.** The saturated cases offer about 18.8 kHz, and a run that refused nothing may have been
short of its limit. They write enough to slow the disk, whose state was not recorded.

| Median cores: readout, builder, storage | 88ce916 | 97f9bd4 |
|---|---|---|
| `saturated` | 0.49, 2.75, 1.82 | 0.01, 3.54, 1.40 |
| `paced` | 0.19, 1.13, 1.17 | 0.03, 1.16, 0.78 |
| `tcp` | 2.15, 3.45, 1.62 | 2.83, 2.48, 0.87 |
| `striped-saturated` | 2.34, 4.09, 1.92 | 0.73, 3.91, 1.41 |
| `striped-paced` | 1.71, 3.01, 2.11 | 0.02, 1.54, 0.99 |

## Ten times the sustained rate

`pluck bench --mix overload --rate 450000 --peak 10 --modest 2000 --dir /dev/shm`. **The records were on tmpfs,** to leave the disk out.
88ce916 has neither `--peak` nor `--modest`, so it had `--rate 900000`. That is the same peak of 4.5 MHz, but 450 kHz before and after it instead of 225.
The generator's p99 lag was at most 5 ms.

| Build | Saved at the peak, kHz | Of 450 kHz | Waits | Normal after, s | Modest client's waits | Its refusals |
|---|---|---|---|---|---|---|
| 88ce916 | 2 | 0.5% | 22 / 818 / 1,140 | 2 | | |
| 97f9bd4 | 380 | **84%** | 124 / 489 / 751 | 1 | 31 / 47 / 64 | 0 |
| 88ce916 | 223 | 50% | 62 / 476 / 521 | 1 | | |
| 97f9bd4 | 502 | **112%** | 123 / 453 / 654 | 1 | 27 / 45 / 72 | 0 |
| 88ce916 | 235 | 52% | 24 / 487 / 527 | 1 | | |
| 97f9bd4 | 376 | **84%** | 125 / 447 / 572 | 1 | 31 / 55 / 113 | 0 |

The target of 90% was met in one run of three, in the round that waited least for the host.

## Building alone

`taskset -c 0-7 bench-building --seconds 3`, on noise. 88ce916 prints a figure that counts the links' processor time, and 97f9bd4 one that does not.
The first is recomputed here from its cores and GB/s. **Counted alike, the builds are level.** flesnet was not run.

| | Build | GB for each CPU-second without the links | GB/s | Printed, with the links |
|---|---|---|---|---|
| From the rings | 88ce916 | 1.61, 1.45, 1.69 | 6.62, 5.95, 6.90 | 1.16, 1.00, 1.24 |
| | 97f9bd4 | 1.43, 1.58, 1.57 | 5.71, 6.34, 6.30 | |
| `--over-tcp` | 88ce916 | 0.74, 0.73, 0.69 | 4.20, 4.35, 4.20 | 0.57, 0.57, 0.54 |
| | 97f9bd4 | 0.68, 0.71, 0.78 | 3.71, 4.15, 4.94 | |

## The codec

`bench-codec FILE...` of 97f9bd4, on [the three files of measured samples](the-rice-codec.md). The target for each speed is 3.4 GB/s.

| File | Ratio in a pack | Target | AVX2, GB/s to compress | To expand |
|---|---|---|---|---|
| Noisy wires | 3.72 | 3.7 | 4.6, 4.6, **3.0** | 4.1, 4.0, **2.3** |
| Chirping wires | 4.35 | 4.3 | 4.6, **3.1**, 4.5 | 4.1, 3.9, 4.0 |
| Quiet wires | 5.48 | 5.4 | 4.5, 4.5, 4.5 | 4.1, 3.9, 4.0 |

## Other figures of 97f9bd4

| Command | Target | Rounds |
|---|---|---|
| `pluck bench --seconds 10` | p99 of 50 ms | 18 / 25 / 30; 17 / 23 / 28; 20 / 29 / 47. On all modules the p99 was 26, 23 and 35. |
| `pluck bench --readouts 1500 --seconds 10` | p99 of 250 ms | **202 / 344 / 455;** 65 / 95 / 115; 67 / 95 / 113. On all modules 333, 106 and 100. |
| `pluck bench --mix hot --seconds 10` | 1.05 times the union | 1.000 in each. The p99 was 25, 24 and 26, and the bystanders' 25, 24 and 25. |
| `bench-sequencing --rate 20000 --seconds 4 --window 0.00005`, then `--window 2` | Within 2 times | 2,000 and 2,935 ns; 1,768 and 2,277; 2,992 and 3,068. That is 1.47, 1.29 and 1.03 times. |
| `bench/disk-share PLUCK /var/tmp 20`, in the first and last rounds | 80% | 96%: 0.86 GB/s against 0.89 and 0.90. 97%: 0.87 against 0.87 and 0.91. |

Only `disk-share`, which offers too much on purpose, had refusals.
