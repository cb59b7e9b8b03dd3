# Where the time goes on 150 machines

Commit 496043ae, with the wide window, the shorter waits, batches from the porters and uses in the shards. The [question](the-wide-window.md#the-question-for-150-machines) was whether the full detector now holds 20 and 80 kHz with default settings.
**It does not. 10 kHz held.**

154 shared virtual machines of 8 cores and 32 GB, with none left out, played `mixed` for 20 s on simulated noise, with `buffer_s = 10` and `hold_s = 1.5`. [Benchmarks](../docs/internals/benchmarks.md#many-machines) has the commands. Waits are p50 / p99 in ms.

| Offered, kHz | Refused | Small triggers | All modules | The bare model, in turn: small; all |
|---|---|---|---|---|
| 10 | 0 | 88 / 192 | 114 / 234 | |
| 20, from a cold start | 0 | 98 / 877 | 180 / 1,116 | 77 / 189; 113 / 223 |
| 20 | 0 | 116 / 317 | 172 / 461 | 64 / 148; 93 / 182 |
| 20 | 0 | 107 / 1,359 | 210 / 1,493 | |
| 40 | 2% | 161 / 2,986 | 321 / 4,295 | |
| 80 | 20% | 310 / 4,211 | 2,131 / 6,107 | 126 / 773; 410 / 931 |

No record was incomplete. The three runs at 20 kHz were verified in 150 parts: 149 found no fault in 1.19 million records and 489 GB, and the machine with the last part did not finish in 60 s. The other runs were not verified.
At most 1.011 times the union was fetched, and 0.43 to 0.45 bytes crossed the network for each one kept.

972fa891 had 99 / 906 and 62 / 2,332 at 20 kHz, but on other machines, which had a round trip of 1.7 ms and on which the model gave 52 / 112. These had 3.2 ms, and 26 to 43 of the 150 had over two cores stolen. **So this shows neither a gain nor a loss against it.**

## The limit

Six round trips and two syncs make a wait of 20 ms. Each host must send its compressed samples once, which fills the median port at 120 to 139 kHz and the slowest tenth at 48 to 56. Every job needs every host of its group, so 80 kHz was beyond these machines, and the model missed it too.
At 20 kHz Pluck's median is five times the limit and 1.5 times the model's.

## Why the last ones were last

Machines mostly waited: the median host had six of its eight cores idle, and used a fifth of its port. There are two tails.

1. **The simulated links fell behind,** which gives the waits of about a second. The stage `queue` includes the retries of samples that had not arrived. In the four runs at 10 and 20 kHz, every group whose `queue` had a p99 over 300 ms had a host whose link process took 0.8 to 1 core for a while, where it usually takes 0.3.
   No group without such a host had over 270 ms. One such host had spent 5 s like that before the load began, with no core stolen. The time is the generator's own user time. We suspect that the virtual machine's host had paged out its rings, and have not shown that.
   No event builder can save samples that are not there yet, and the model does not wait for links. But retries go as bulk work and at a pace, and how much that adds to the links' own lag was not measured.
2. **Sick hosts,** which give the rest: `fetch` has a median of 14 to 23 ms and a p99 of 126 to 168, where a healthy host takes 1. The slowest hosts had about four cores stolen, and nearly every group had one. Hosts were relieved 372 times in the six loads.
   A relieved host still reads, compresses and sends all its bytes, on the thread of its readout node.

At 80 kHz the slowest hosts send 54 to 73 MB/s with half of their cores stolen, and their parts take 250 ms. The leader's sequencer was 74% busy.

## The cap is no longer the cause

Our first guess was that the wide window's turns were too slow. So the builders were replaced by a patched build that changed its rule between trials of 10 s at 20 kHz. It also had the fixes of bugs 1500 and 1501.

| Rule | Small triggers | All modules, p99 |
|---|---|---|
| The wide window | 127 / 346, 131 / 600, 193 / 1,002 with 0.8% refused | 453, 1,158, 1,141 |
| A cap of 4 MiB | 101 / 398, 153 / 998, 145 / 717 | 554, 1,116, 990 |
| The window for bulk, and no cap for small triggers | 107 / 675, 150 / 491, 123 / 428 | 805, 558, 455 |

No rule holds, and the machines changed more between trials than the rules differ. Our second guess was that the leader gave a hot group too little room, but by arithmetic it has eight times what it needs.

## Changes of leader

The lead did not move during any of those six loads. It was handed over once while the hosts started, and once during the model's run at 80 kHz, both times for the network. A standby took over once while 450 `verify` commands filled all ports. We did not find out by which rule.

## What to do next

[A later table](where-the-time-goes-on-40-machines.md) shows what came of this.

- Give a sick host less to do, and let each builder pull from only one relieved host.
- Make the links' lag a stage of its own, so that a table tells the detector's delay from Pluck's, and let the model wait for its links too.
- `store` and `commit` are each 19 ms against a round trip of 3.2.

## The tables

As `bench/time-table.py` prints them.
### 20,000 Hz for 20 s

Saved 19,905 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 3.2 ms, a sync of 0.4 ms and a disk of 2.4 GB/s. 6 round trips and 2 syncs make a wait of **20 ms**.
A host must send 1,024 B for each trigger. The median port passes 123 MB/s and a tenth under 50, so they are full at **120 and 48 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 98 | 877 |
| full_detector | 180 | 1,116 |
| intake | 0.26 | 1.6 |
| ready | 0 | 0 |
| plan | 0.065 | 0.39 |
| queue | 9.4 | 671 |
| relay | 5.2 | 38 |
| fetch | 14 | 126 |
| store | 17 | 75 |
| commit | 19 | 46 |

| 150 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 12 | 29 | 60 |
| Pluck, cores | 0.29 | 0.34 | 0.44 |
| Simulated links | 0.31 | 0.4 | 0.58 |
| Links, worst moment | 0.37 | 0.49 | 1 |
| The rest | 0.46 | 1.1 | 1.2 |
| Stolen | 0.48 | 2.6 | 4 |
| Idle | 6.3 | 7.1 | 7.4 |
| Sent, MB/s | 22 | 27 | 35 |
| Written, MB/s | 44 | 53 | 64 |
| Disk busy, % | 14 | 21 | 40 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq16 | 60 | 0.26 | 0.43 | 0.5 | 0.43 | 4 | 2.9 | 28 | 5.7 | 15 |
| daq10 | 49 | 0.37 | 0.45 | 0.54 | 0.69 | 2.7 | 3.8 | 23 | 18 | 25 |
| daq122 | 44 | 0.24 | 0.38 | 0.46 | 0.47 | 3.9 | 3 | 25 | 8.1 | 18 |
| daq49 | 42 | 0.22 | 0.41 | 0.55 | 0.45 | 3.5 | 3.4 | 17 | 8.1 | 18 |
| daq14 | 40 | 0.27 | 0.4 | 0.48 | 0.44 | 3.3 | 3.6 | 29 | 11 | 16 |
| control1 |  | 0.51 | 0 | 0 | 0.43 | 0.084 | 7.1 | 2.6 | 6.5 | 12 |
| control2 |  | 0.52 | 0 | 0 | 0.83 | 1.8 | 5 | 1.6 | 2.9 | 9.3 |
| control3 |  | 2.1 | 0 | 0 | 1.1 | 0.38 | 4.4 | 19 | 7.1 | 19 |

### 80,000 Hz for 20 s

Saved 62,026 Hz and refused 317,141: 317141 refused (module 90: readout backlog); the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms; the backlog grew.

The median machine has a round trip of 3.2 ms, a sync of 0.4 ms and a disk of 2.4 GB/s. 6 round trips and 2 syncs make a wait of **20 ms**.
A host must send 887 B for each trigger. The median port passes 123 MB/s and a tenth under 50, so they are full at **139 and 56 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 310 | 4,211 |
| full_detector | 2,131 | 6,107 |
| intake | 1.2 | 63 |
| ready | 0 | 0 |
| plan | 0.065 | 2 |
| queue | 8.4 | 1,745 |
| relay | 6.3 | 84 |
| fetch | 63 | 2,013 |
| store | 19 | 168 |
| commit | 29 | 92 |

| 150 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 19 | 141 | 275 |
| Pluck, cores | 0.44 | 0.52 | 0.67 |
| Simulated links | 0.33 | 0.4 | 0.47 |
| Links, worst moment | 0.38 | 0.48 | 0.74 |
| The rest | 0.79 | 1.4 | 1.7 |
| Stolen | 0.93 | 3.4 | 4.4 |
| Idle | 5.4 | 6.5 | 6.9 |
| Sent, MB/s | 66 | 77 | 80 |
| Written, MB/s | 125 | 155 | 180 |
| Disk busy, % | 17 | 24 | 34 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq10 | 275 | 0.56 | 0.43 | 0.52 | 0.67 | 3.7 | 2.6 | 60 | 32 | 27 |
| daq57 | 272 | 0.56 | 0.44 | 0.52 | 0.84 | 3.4 | 2.7 | 57 | 46 | 31 |
| daq39 | 253 | 0.35 | 0.33 | 0.44 | 0.41 | 4.3 | 2.7 | 54 | 28 | 21 |
| daq55 | 251 | 0.38 | 0.36 | 0.48 | 0.41 | 4.1 | 2.7 | 63 | 37 | 27 |
| daq115 | 240 | 0.46 | 0.37 | 0.46 | 0.28 | 4.4 | 2.4 | 73 | 25 | 27 |
| control1 |  | 0.52 | 0 | 0 | 0.51 | 0.37 | 6.7 | 4.5 | 8.3 | 11 |
| control2 |  | 0.54 | 0 | 0 | 0.76 | 1 | 5.8 | 4.4 | 7.1 | 12 |
| control3 |  | 2.7 | 0 | 0 | 1.1 | 0.4 | 3.8 | 45 | 10 | 14 |

### 20,000 Hz for 20 s

Saved 19,825 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 3.2 ms, a sync of 0.4 ms and a disk of 2.4 GB/s. 6 round trips and 2 syncs make a wait of **20 ms**.
A host must send 1,026 B for each trigger. The median port passes 123 MB/s and a tenth under 50, so they are full at **120 and 48 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 116 | 317 |
| full_detector | 172 | 461 |
| intake | 0.26 | 1.3 |
| ready | 0 | 0 |
| plan | 0.065 | 0.26 |
| queue | 9.4 | 38 |
| relay | 4.7 | 42 |
| fetch | 23 | 151 |
| store | 19 | 75 |
| commit | 25 | 75 |

| 150 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 13 | 35 | 75 |
| Pluck, cores | 0.3 | 0.36 | 0.46 |
| Simulated links | 0.32 | 0.4 | 0.48 |
| Links, worst moment | 0.38 | 0.47 | 0.88 |
| The rest | 0.49 | 1.1 | 1.3 |
| Stolen | 0.52 | 3.1 | 4.4 |
| Idle | 6.2 | 7 | 7.4 |
| Sent, MB/s | 24 | 27 | 31 |
| Written, MB/s | 44 | 56 | 62 |
| Disk busy, % | 15 | 23 | 37 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq10 | 75 | 0.37 | 0.43 | 0.53 | 0.65 | 3.3 | 3.2 | 21 | 16 | 26 |
| daq39 | 58 | 0.22 | 0.33 | 0.38 | 0.44 | 4 | 3.1 | 21 | 12 | 20 |
| daq7 | 53 | 0.26 | 0.4 | 0.46 | 0.48 | 3.5 | 3.4 | 21 | 15 | 27 |
| daq147 | 48 | 0.23 | 0.32 | 0.38 | 0.67 | 3.1 | 3.7 | 19 | 19 | 19 |
| daq80 | 46 | 0.25 | 0.35 | 0.4 | 0.74 | 2.9 | 3.8 | 22 | 16 | 18 |
| control1 |  | 0.41 | 0 | 0 | 0.47 | 4.1 | 3 | 0.58 | 0.74 | 17 |
| control2 |  | 0.53 | 0 | 0 | 0.87 | 2.1 | 4.6 | 1.3 | 5.5 | 20 |
| control3 |  | 1.8 | 0 | 0 | 1 | 0.12 | 5.1 | 22 | 6.3 | 15 |

