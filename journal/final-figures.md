# Final figures

These are the runs behind [Performance](../docs/performance.md), on `wide` unless stated. Each is one run, on a 32-core
AMD EPYC virtual machine that ran nothing else, though its host had other tenants. Each section had a machine of its own.
Waits are p50 / p99 / maximum in ms. "Baseline" is 71f24f4.

## f60c320: a disk that stalled after 13 to 20 s

None of these runs of 30 s held. Offered 190, 220 and 250 kHz, the baseline saved 170, 185 and 164. Offered 400, 460 and
520 kHz, Pluck saved 326, 401 and 382. Before the stalls, Pluck's p99 of each second was 26 to 65, 41 to 256 and 41 to
396 ms. The baseline's was 25 to 111 ms at 190 kHz, and rose without end at 220.

## cd57a6d: the mixes

| Load | Baseline | Pluck |
|---|---|---|
| `mixed`, 200 kHz, 30 s, not verified | 29.8 / 94.9 / 160; full-detector p99 95.9; 1.286 times the union | 15.1 / 23.9 / 48.7; 24.2; 1.005 |
| `mixed`, 20 kHz, 8 s | p50 9.0, p99 15.7; full detector 16.6 | 10.2, 15.3; 14.8 |
| `hot`, 8 s | p99 22.0; bystanders 21.5, alone 10.9; 5.74 times the union | 14.2; 14.2, alone 13.6; 1.000 |
| `incast` on loopback, 8 s | p99 13.3 | 56.6, in a run that waited 20 s for its host's processors |
| `overlap`, 4 s, not verified | p99 1,871; 1,425 busy; 38.6 times the union | 21.5; 1.000 |

## 88e7032: rate and overload

In the order run. Only the run at 300 kHz was verified: 8,357,439 records, no fault. No record was incomplete and no
decision unanswered. The busiest process is a trigger node.

| Build | kHz, s | Saved, kHz | Refused | Small | Full-detector p99 | Stored GB/s | Busiest, cores |
|---|---|---|---|---|---|---|---|
| Baseline | 50, 6 | 49.8 | 0 | 10.8 / 20.7 / 35 | 20.2 | 0.18 | |
| Baseline | 100, 6 | 99.8 | 0 | 13.7 / 26.4 / 38 | 28.8 | 0.35 | |
| Pluck | 400, 30 | 369.7 | 898,597 | 62 / 3,473 / 3,664 | 3,439 | 0.86 | 1.16 |
| Baseline | 200, 30 | 183.1 | 134,498 | 85 / 2,701 / 2,808 | 2,701 | 0.64 | 0.94 |
| Pluck | 460, 30 | 321.7 | 4,061,707 | 306 / 3,490 / 3,587 | 3,490 | 0.72 | 1.07 |
| Pluck | 50, 6 | 49.9 | 0 | 12.5 / 17.8 / 25 | 17.4 | 0.16 | |
| Pluck | 100, 6 | 99.7 | 0 | 13.8 / 21.8 / 31 | 21.8 | 0.30 | |
| Baseline | 230, 30 | 226.1 | 0 | 424 / 981 / 1,186 | 986 | 0.79 | 1.00 |
| Pluck | 300, 30 | 261.0 | 644,817 | 19 / 3,657 / 3,790 | 3,641 | 0.65 | 0.86 |
| Baseline | `overload` of 200, 30 | 82.5 at the peak | 14,123,757 | 1,695 / 12,952 / 13,151 | 12,952 | 0.37 | |
| Pluck | `overload` of 300, 30 | 438.7 at the peak | 16,296,254 | 493 / 1,367 / 1,728 | 1,367 | 0.54 | |

The p99 of each second that had one, in ms:

```text
Pluck 300     30 68 24 35 25 25 24 24 25 31 29 24 25 24 24 25 24 24 24 24 789 2064 3506 3790 3154 2416 3288 2949
Pluck 400     43 75 70 134 54 57 64 78 148 79 102 129 131 159 3641 3567 2730 231 251 263 199 128 252 71 68 53 164 170 63
Pluck 460     43 96 96 234 294 342 405 417 377 168 68 143 118 3305 3020 928 3339 3031 1056 3574 3255 2919 2668 512 344
Baseline 200  48 105 96 152 107 100 153 151 135 94 111 221 203 149 61 59 142 266 296 212 82 117 126 60 726 1132 1502 2802 2766 2757
Baseline 230  300 348 319 220 196 105 124 150 325 451 493 377 340 281 350 642 726 738 851 1028 1070 1174 952 923 822 814 805 730 684 633
```

The jumps to 3 s came after about 13 to 17 GB in both builds, which is why the disk is blamed. It was not traced.

Pluck's `overload` was based on 300 kHz, which had not held, so it is harsher than the target. For each second:

```text
Saved, kHz  148 151 149 150 151 374 415 370 462 446 402 415 460 431 483 515 493 468 410 382 429 84 228 196 146 152 109 183 70 58 197
p99, ms     19 39 18 19 21 541 518 520 514 514 508 508 516 510 503 512 510 514 514 514 1359 1199 1283 541 172 177 528 522 1720 1602
Memory, MB  194 259 294 326 358 528 659 775 916 1045 1155 1277 1402 1504 1618 1732 1847 1890 1894 1894 1899 2275 2286 2291 2291 2291 2292 2293 2294 2386 2393
```

In the baseline's, the generator lagged, memory rose to 1.7 GB, and recovery took 7 s.

## 5e9622f: faults, many readout nodes, incast and the disk

**Faults.** `pluck up --no-restart`, then `pluck bench -c pluck.toml --rate 100000 --seconds 38`. Every 4 s one node got
SIGSTOP or SIGKILL, and was continued or started again 2.8 s later. All 3,798,420 records were saved and verified, and none
was refused. Small triggers waited 13 / 436 / 705, and full-detector ones 13 / 415 / 688. Whether the etcd member led its
cluster was not recorded. The worst second's p99, in ms, where a quiet second has about 20:

| Node | Paused | Killed |
|---|---|---|
| Leader | 696 | 170 |
| etcd member | 26 | 25 |
| Builder | 20 | 186 |
| Storage | 17 | 18 |

The faults' times are known to a second. That the paused builder cost nothing is not explained.

**1,500 readout processes,** for 6 s each, verified, with nothing refused or incomplete:

| Mix | Small | Full detector |
|---|---|---|
| `mixed` | 73 / 124 / 154 | 83 / 141 / 142 |
| `hot` | 58 / 86 / 96 | |
| `incast` | 101 / 195 / 228 | 114 / 207 / 223 |

**`bench/incast.py --seconds 10`,** with ports of 175 Mbit/s: small triggers had 20 / 28.2 / 51 alone and 21 / 47.7 / 96
with the large ones, which had 21 / 83.9 / 164. That is 1.69 times. 0.005% of packets were dropped, and nothing refused.

**`bench/disk-share build/pluck /var/tmp`,** on `deep`: `fio` synced 1.40 GB/s before and 1.13 after. Offered 3,663 Hz for
20 s, Pluck saved 2,095 Hz, refused 29,365 and stored 0.91 GB/s: a share of 0.72. All 44,167 records verified. Readout
nodes, builders and storage nodes used 0.88, 0.71 and 1.03 cores, so processor time was not the limit.

## Nodes cut off at 100 kHz

At 27e6c25, on the shared machine at a load of about 40, with each node in a network namespace as in
`tests/cluster/test_partitions.py`, `wide`'s geometry and 2 readout nodes. During `pluck bench -c FILE --rate 100000
--seconds 36`, a builder, a storage node, an etcd member and the leader were cut off in turn, both ways, for 3 s each.
All 3,597,963 records were saved complete and verified, and nothing was refused. The longest wait was 0.90 s for small
triggers and 1.61 s for full-detector ones. One run; whether that etcd member led etcd was not recorded.

## With the planner's thread and compression

Each table is of one machine, with the builds in turn.

### Finding the disk's limit

The first guess was that 800 kHz would now hold. Neither build held anything on this machine, whose disk fell to 0.5 GB/s.
The candidate is 96c0d44, and nothing was verified.

| Build | Offered, kHz | Saved, kHz | Stored, GB/s | p99 |
|---|---|---|---|---|
| Baseline | 200, 240, 280 | 158, 140, 147 | 0.55, 0.49, 0.52 | 4,563, 9,328, 7,046 |
| Pluck | 800, 950, 1,100 | 706, 751, 961 | 0.57, 0.58, 0.69 | 2,299, 2,315, 2,022 |

On the next machine, with d127138, the baseline held 140 kHz (p99 21) and not 170, and Pluck held 550 (p99 27.5). On tmpfs the
baseline fell behind at 260 kHz, saving about 230.

### afc7ad2: the sustained rate

A staircase: up by about 15% after a run that held, and down by about 8% after one that did not. In order, the baseline was
offered 150, 130, 140, 160 and 140 kHz, and Pluck 550, 500, 460, 520 and 590. [Performance](../docs/performance.md) has each
run. The failures began after 7 to 14 GB, as the [disk's knee](bytes.md) would have it; the disk was not traced in these runs. The
best rates are 4.2 times apart. Pluck's highest rate below any failure is 3.3 times the baseline's best.

Fewer bytes are what is left to win on this disk. A trigger at 590 kHz stores 900 bytes, and the baseline's at 140 kHz 3,530.

### Overload

| Build | Rate, kHz | Saved at the peak | p99 | Memory before and after, MB | Host's delay, s |
|---|---|---|---|---|---|
| Baseline | 140 | 98%, normal after 7 s | 7,852 | 229, 1,365 | 0.6 |
| d127138 | 500 | 145% | 468 | 430, 1,334 | 0.7 |
| d127138, on tmpfs | 800 | 54% | 461 | 451, 1,127 | 1.8 |
| afc7ad2, verified | 590 | 58% | 491 | 436, 1,021 | 52 |
| 4ca3ed5 | 590 | 100, 75 and 111% | 468, 457, 464 | 468, 1,196; 456, 1,024; 438, 1,274 | 0.4, 2.6, 0.4 |
| faf9623, in turn with it | 590 | 81, 83 and 94% | 522, 518, 493 | 470, 1,229; 445, 1,198; 439, 1,285 | 3.1, 5.2, 1.0 |

Pluck was normal within 1 s in every run, with no record incomplete. [The leader's thread](the-leaders-thread.md) has the causes.

### 11e50ee: the mixes, faults and a long run

All verified, but for the long run. Three rounds.

| Load | Baseline's p99 | Pluck's p99 |
|---|---|---|
| `mixed`, 8 s | 14.7, 13.7, 12.5 | 15.3, 14.7, 14.0 |
| `hot`, 6 s: bystanders | 29.5, 18.1, 17.7 | 15.7, 14.7, and 14.4 for 60 s |
| Bystanders alone, 6 s | 10.7, 10.9, 9.8 | 14.2, 13.4, 13.9 |
| `overlap`, 3 s | 1,233 | 14.0, 14.6, 13.8 |

At light loads the baseline is 1 to 4 ms quicker, probably because Pluck spaces its pages and jobs. The waits of full-detector
triggers were lost from these runs' output. At 590 kHz their p99 equals that of small ones.

`bench/faults.py` at 275 kHz saved 9,623,427 records and refused none. The longest wait was 896 ms. The worst second's p99:

| Node | Paused | Killed |
|---|---|---|
| Leader | 730 | 713 |
| etcd member | 893 | 25 |
| Builder | 22 | 21 |
| Storage | 202 | 22 |

A paused builder probably holds under 1% of a second's triggers, since new jobs go to the least loaded.

`bench/long-run.py --rate 400000` saved 67 million records, with a longest wait of 732 ms through three takeovers. From 5 to 50
million, the leader went from 89 to 91 MB, a storage node from 11 to 17, and etcd from 35 to 39. The others did not move.

`bench/disk-share`, verified: `fio` synced 1.05 and 1.58 GB/s, and Pluck 1.56, with 3.99 GB/s of samples. The share of 1.19 says
more of the disk's moods than of Pluck.

### a9e5957: once more, on the final code

| Load | Result |
|---|---|
| `mixed`, 8 s, verified: small and full-detector p99 | 17.8 and 22.7; 15.4 and 16.9; 16.7 and 14.9 |
| The baseline, in turn with those | 14.8 and 13.9; 12.5 and 13.3; 14.5 and 14.9 |
| `bench/incast.py --seconds 10` | 28.0 ms alone and 30.9 beside large triggers, whose p99 was 91; nothing dropped |
| 1,500 readout processes, 15 s, verified: small and full-detector p99 | `mixed` 84 and 91; `incast` 201 and 218; `hot` 144 |
| `bench-building --seconds 3`, GB per CPU-second | 1.24; over TCP 0.57; from rings without compression 1.49 |

### 357af10: nodes cut off at 295 kHz

The same cuts as at 100 kHz above, on an otherwise idle machine. All 10,618,184 records were saved and verified, and none was
refused. The longest wait was 725 ms, when the leader was cut off; the other cuts gave a second's p99 of at most 207 ms. One
run; whether that etcd member led etcd was not recorded.

## After the last reading

### 13cf85e against 0.1.0: did giving memory back cost speed?

700 kHz for 14 s on tmpfs, not verified, in turn. All six runs held.

| Build | p99 | Trigger nodes' cores | Storage nodes' peak, MB |
|---|---|---|---|
| 0.1.0 | 212, 82, 38 | 2.75, 2.61, 2.43 | 94, 64, 58 |
| 13cf85e | 92, 43, 52 | 3.12, 2.84, 2.96 | 35, 23, 24 |

The standbys were taking page faults, which e0ebe23 then ended. At 590 kHz the trigger nodes now take 2.27 cores, against 2.23 in 0.1.0
on another machine.

### e2a85a8 against the baseline

The staircase went up by 13% after a run that held, and down by 8% after one that did not. In order, the baseline was offered 140,
150, 130 and 140 kHz, and Pluck 520, 580, 530 and 590. Both failures had stored over
15 GB, though so had the run at 590 kHz. The disk was not traced. These rows of 0.1.0 were replaced there:

| Offered, kHz | 460 | 500 | 520 | 550 | 590 |
|---|---|---|---|---|---|
| p99 | 40 | 1,544 | 36 | 1,510 | 44 |

| Load | Baseline | Pluck |
|---|---|---|
| `mixed`, 8 s, verified: small p99 | 12.1, 13.6, 18.2, 12.4 | 15.5, 14.8, 14.7, 15.3 |
| The same: full-detector p99 | 15.1, 18.0, 17.2, 11.9 | 14.9, 15.2, 14.9, 15.5 |
| `overlap`, 2 s, not verified: times the union | 39.4, 38.5, 38.9 | 1.000 three times |
| `hot`, 4 s, verified | | 1.000 times the union; bystanders' p99 15.1 |
| `bench/incast.py --seconds 10` | | 28.0 ms alone and 37.2 beside large triggers, whose p99 was 96; nothing dropped |
| `overload` of 520 kHz, not verified | | 107% at the peak, p99 491, normal within 1 s |
| 1,500 readout processes, `mixed`, 10 s, verified | | 82; full detector 80 |

The incast ratio of 1.33 is the worst since the credit took its present form. It is one run, so it is not known whether that is noise.

`bench/faults.py` at 275 kHz saved 9,625,345 records and refused none. The longest wait was cut from its output. The worst second's p99:

| Node | Paused | Killed |
|---|---|---|
| Leader | 801 | 713 |
| etcd member | 170 | 28 |
| Builder | 21 | 21 |
| Storage | 192 | 23 |

### fd2b15d against the baseline

The same staircase, on two machines. On the first, the baseline was offered 140, 150, 160 and 180 kHz and held them all, while Pluck had
520, 580, 530 and 590. That left the baseline's limit unknown, so a second series began higher: 200, 180 and 160 kHz against 660, 600 and 550.
On that machine no run held. The baseline saved 174, 164 and 153 kHz there, and Pluck 587, 600 and 550. [Performance](../docs/performance.md) has each
run. Every failure had stored over 15 GB and had the low median and the jump in p99 of earlier disk stalls, but the disk was not traced.
In the failure at 580 kHz the storage nodes peaked at 124 MB, against 22 to 25 in the runs that held, so the queue was in front of the disk.

| `mixed`, 20 kHz, 8 s, verified | Baseline | Pluck |
|---|---|---|
| Small p99 | 14.2, 13.3, 13.1, 16.0 | 15.3, 15.1, 18.6, 20.4 |
| Full-detector p99 | 14.4, 12.9, 13.1, 15.1 | 14.9, 15.1, 17.4, 29.9 |

These rows of e2a85a8 were replaced:

| | Pluck | | | | Baseline | | | |
|---|---|---|---|---|---|---|---|---|
| Offered, kHz | 520 | 530 | 580 | 590 | 130 | 140 | 140 | 150 |
| p99 | 35 | 38 | 1,938 | 34 | 28 | 29 | 20 | 1,627 |
