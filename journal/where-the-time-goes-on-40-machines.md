# Where the time goes on 40 machines

Commit 5c0f736b, with [stand-ins for sick hosts](sick-hosts.md) and the leader's rows, and default settings but for the buffers. **No rate held.** At the bytes of 20 kHz the tail is now the simulated links' own lag. From 50 kHz on it is still the sick hosts.

This is a fifth of `array`, the largest that we could have: 120 modules on 40 data machines, three control machines and a client, with 8 shared cores each and none left out. They played `mixed` for 20 s on simulated noise, with `buffer_s = 2` and `hold_s = 0.75`.
A fifth of the rate gives each host the bytes of the whole detector's. But the leader has a fifth of the triggers, and a trigger meets four groups where it would meet up to twenty, so **the whole detector's tail would be longer.** Waits are p50 / p99 in ms, and each is a single run.

| Offered, kHz | As on 200 hosts | Refused | Small triggers | All modules | Of the p99: `lag`; `fetch` | The bare model, in turn for 7 s: small; all |
|---|---|---|---|---|---|---|
| 4, from a cold start | 20 | 0 | 95 / 1,250 | 112 / 1,040 | 1,208; 63 | |
| 4 | 20 | 0 | 57 / 230 | 73 / 301 | 201; 84 | 75 / 227; 85 / 252 |
| 10 | 50 | 4 | 146 / 768 | 189 / 1,225 | 470; 604 | 94 / 705; 177 / 678 |
| 20 | 100 | 9% | 432 / 5,335 | 969 / 7,684 | 1,074; 3,758 | 94 / 463; 121 / 493 |
| 4, for 85 s of a restart | 20 | 0 | 82 / 579 | 99 / 810 | 369; 218 | |

All five runs were verified whole, in 40 parts: 1,065,250 records and 429 GB, with no fault and none incomplete. At most 1.016 times the union was fetched.
The first four sent 0.48, 0.50, 0.53 and 0.52 bytes between hosts for each one kept. **Three of them miss the target of a half.** On 150 machines it was 0.43 to 0.45: more hosts are relieved now, and their bytes cross the network twice.

The earlier build did not run on these machines, and they changed from minute to minute. So this shows no gain by itself. [The trials in turn](sick-hosts.md#what-each-change-gained) do.

## The limit

Six round trips and two syncs make a wait of 16 ms. The median port is full at the bytes of 200 kHz, and the slowest tenth at those of 100. Every job needs every host of its group, so the last rate was at the edge of these machines.
The best median is 3.5 times the limit, and below the model's. The model does not wait for links.

## Why the last ones were last

The median host had four to six of its eight cores idle.

1. **At 20 kHz, late links.** In both runs some link process took 2.9 cores for a while, where it usually takes 1. That is [the machine's doing](sick-hosts.md#late-links). The p99 of all other stages is under 100 ms, and that of `queue` at most 21.
2. **At 50 kHz, sick hosts and late links alike.** A tenth of the hosts had 3.7 cores or more stolen. Small triggers' p99 is about the model's, and their median half again as long.
3. **At 100 kHz, sick hosts, and Pluck is ten times worse than the model.** The five slowest had 3 to 4.8 cores stolen, and sent 66 to 76 MB/s. Four of them were in one group, which is as many as can be relieved, and leaves two of them a single stand-in. The parts of the two slowest took 574 and 385 ms.
   The model ran a little earlier and for a third as long, and once had 2,962 ms on other machines. At this rate `lag` may also have waits for readout nodes that a builder had disconnected.

The leader had 3 cores stolen in the first run and 2.4 in the fourth, and kept the lead. That doubled the median commit.

## The restart

Every host got a fresh copy of the program, and one `pluck restart` ran beside the last load. **Nothing was refused or incomplete, and the longest wait was 1,223 ms,** where the target is 1 s. The first run's, with no restart, was 1,431.

It did not finish: we ended it after 105 s, with 88 of 130 nodes done, and the load covered about its first 83 s. The etcd nodes took 16 s, the trigger nodes 1 s and the builders 0.6 s each. A readout node took 2.1 s, so 200 hosts would need about ten minutes.
The seconds' p99 was at most 380 ms while etcd and the leader restarted, and over 750 in six of those in which readout and storage nodes did.

## What to do next

[A later entry](whom-to-pull-from.md) shows what came of this.

- A group with four sick hosts has six others to carry them. Let builders of other groups stand in, or let several hosts answer one builder until packets are lost.
- Move the lead off a machine that has a third of its cores stolen, while a standby's has none.
- Let the model wait for its links, and run it for as long as Pluck.

## The tables

As `bench/time-table.py` prints them, for the first four runs. Processes' times can include what was stolen from them, which makes "the rest" too low, or even negative.

### 4,000 Hz for 20 s

Saved 4,009 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.5 ms, a sync of 0.4 ms and a disk of 2.7 GB/s. 6 round trips and 2 syncs make a wait of **16 ms**.
A host must send 3,915 B for each trigger. The median port passes 154 MB/s and a tenth under 77, so they are full at **39 and 20 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 95 | 1,250 |
| full_detector | 112 | 1,040 |
| intake | 0.065 | 1 |
| ready | 0 | 0 |
| plan | 0.065 | 0.52 |
| lag | 0.065 | 1,208 |
| queue | 7.9 | 21 |
| relay | 7.3 | 38 |
| fetch | 9.4 | 63 |
| store | 12 | 46 |
| commit | 25 | 92 |

| 40 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 9.7 | 18 | 32 |
| Pluck, cores | 0.26 | 0.29 | 0.35 |
| Simulated links | 0.96 | 1.1 | 1.6 |
| Links, worst moment | 1.1 | 1.8 | 2.9 |
| The rest | -0.053 | 1.6 | 2.3 |
| Stolen | 0.59 | 1.7 | 3.2 |
| Idle | 5.9 | 6.8 | 7 |
| Sent, MB/s | 19 | 23 | 25 |
| Written, MB/s | 36 | 44 | 48 |
| Disk busy, % | 12 | 15 | 17 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq26 | 32 | 0.14 | 1.1 | 1.2 | 0.37 | 3.2 | 3.3 | 16 | 0.88 | 4.7 |
| daq39 | 27 | 0.18 | 0.98 | 1.2 | -0.053 | 2.4 | 4.3 | 17 | 12 | 9.8 |
| daq37 | 18 | 0.19 | 1.1 | 1.1 | 0.78 | 2 | 4.2 | 16 | 11 | 12 |
| daq15 | 18 | 0.28 | 1.6 | 2.9 | 0.11 | 1.6 | 4.3 | 17 | 23 | 17 |
| daq27 | 18 | 0.16 | 0.99 | 1 | -0.055 | 1.7 | 5 | 16 | 9.6 | 8.4 |
| control1 |  | 0.46 | 0 | 0 | 0.27 | 0.2 | 7.2 | 1 | 2.7 | 9.4 |
| control2 |  | 1.3 | 0 | 0 | 0.66 | 3 | 3 | 5.2 | 2.7 | 27 |
| control3 |  | 0.38 | 0 | 0 | 0.57 | 3.1 | 4 | 0.47 | 0.36 | 4.9 |

### 4,000 Hz for 20 s

Saved 3,978 Hz and refused 0: the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.5 ms, a sync of 0.4 ms and a disk of 2.7 GB/s. 6 round trips and 2 syncs make a wait of **16 ms**.
A host must send 3,980 B for each trigger. The median port passes 154 MB/s and a tenth under 77, so they are full at **39 and 19 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 57 | 230 |
| full_detector | 73 | 301 |
| intake | 0.065 | 0.26 |
| ready | 0 | 0 |
| plan | 0.065 | 0.13 |
| lag | 0.065 | 201 |
| queue | 9.4 | 13 |
| relay | 2.4 | 19 |
| fetch | 12 | 84 |
| store | 7.9 | 42 |
| commit | 12 | 23 |

| 40 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 9.1 | 19 | 44 |
| Pluck, cores | 0.26 | 0.3 | 0.33 |
| Simulated links | 0.93 | 1.1 | 1.2 |
| Links, worst moment | 1 | 1.5 | 2.9 |
| The rest | 0.091 | 1.6 | 2.4 |
| Stolen | 0.26 | 2 | 4.1 |
| Idle | 6.2 | 6.9 | 7.1 |
| Sent, MB/s | 20 | 26 | 30 |
| Written, MB/s | 37 | 51 | 59 |
| Disk busy, % | 11 | 14 | 17 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq23 | 44 | 0.18 | 1.1 | 1.5 | 0.25 | 4.1 | 2.3 | 16 | 0.93 | 12 |
| daq3 | 28 | 0.18 | 1.1 | 1.3 | 0.34 | 3.6 | 2.8 | 17 | 2 | 9.5 |
| daq26 | 20 | 0.2 | 1.2 | 2.1 | 0.74 | 1.8 | 4.3 | 15 | 12 | 11 |
| daq15 | 19 | 0.17 | 1 | 1.1 | 0.31 | 2.7 | 3.7 | 15 | 6.2 | 12 |
| daq29 | 19 | 0.25 | 1.1 | 1.2 | 0.091 | 1.4 | 5 | 18 | 21 | 12 |
| control1 |  | 0.44 | 0 | 0 | 0.24 | 0.02 | 7.3 | 1.1 | 4 | 11 |
| control2 |  | 1.3 | 0 | 0 | 0.66 | 0.17 | 5.8 | 5.3 | 4 | 13 |
| control3 |  | 0.34 | 0 | 0 | 0.54 | 3.6 | 3.6 | 0.41 | 0.065 | 1.6 |

### 10,000 Hz for 20 s

Saved 10,001 Hz and refused 4: 4 refused (backlog of large triggers is full); the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms; the backlog grew.

The median machine has a round trip of 2.5 ms, a sync of 0.4 ms and a disk of 2.7 GB/s. 6 round trips and 2 syncs make a wait of **16 ms**.
A host must send 3,851 B for each trigger. The median port passes 154 MB/s and a tenth under 77, so they are full at **40 and 20 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 146 | 768 |
| full_detector | 189 | 1,225 |
| intake | 0.065 | 0.46 |
| ready | 0 | 0 |
| plan | 0.065 | 0.2 |
| lag | 0.065 | 470 |
| queue | 9.4 | 12 |
| relay | 3.9 | 75 |
| fetch | 31 | 604 |
| store | 17 | 109 |
| commit | 19 | 59 |

| 40 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 21 | 82 | 99 |
| Pluck, cores | 0.39 | 0.49 | 0.54 |
| Simulated links | 0.99 | 1.1 | 1.4 |
| Links, worst moment | 1.1 | 1.4 | 2.7 |
| The rest | 0.25 | 1.9 | 2.3 |
| Stolen | 1.1 | 3.7 | 4.4 |
| Idle | 4.9 | 6.4 | 6.6 |
| Sent, MB/s | 55 | 75 | 78 |
| Written, MB/s | 95 | 134 | 146 |
| Disk busy, % | 16 | 20 | 25 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq31 | 99 | 0.31 | 1 | 1.4 | 0.02 | 4.4 | 2.1 | 38 | 17 | 25 |
| daq27 | 86 | 0.25 | 0.98 | 1.2 | 0.13 | 3.6 | 2.9 | 42 | 13 | 14 |
| daq39 | 83 | 0.24 | 1 | 1.1 | 0.19 | 4.4 | 2.1 | 37 | 17 | 20 |
| daq23 | 82 | 0.28 | 1.1 | 1.3 | 0.37 | 4.1 | 2.1 | 41 | 11 | 17 |
| daq28 | 77 | 0.53 | 1 | 1.3 | 0.75 | 2.8 | 2.9 | 72 | 111 | 25 |
| control1 |  | 0.57 | 0 | 0 | 0.54 | 1.6 | 5.4 | 1.2 | 3.9 | 23 |
| control2 |  | 1.5 | 0 | 0 | 0.65 | 1.3 | 4.5 | 9.2 | 4 | 21 |
| control3 |  | 0.38 | 0 | 0 | 0.54 | 3.5 | 3.6 | 0.45 | 0.29 | 4.4 |

### 20,000 Hz for 20 s

Saved 16,918 Hz and refused 35,502: 35502 refused (backlog of large triggers is full); the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms; the backlog grew.

The median machine has a round trip of 2.5 ms, a sync of 0.4 ms and a disk of 2.7 GB/s. 6 round trips and 2 syncs make a wait of **16 ms**.
A host must send 3,649 B for each trigger. The median port passes 154 MB/s and a tenth under 77, so they are full at **42 and 21 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 432 | 5,335 |
| full_detector | 969 | 7,684 |
| intake | 0.13 | 3.1 |
| ready | 0 | 0 |
| plan | 0.065 | 2.1 |
| lag | 0.065 | 1,074 |
| queue | 8.4 | 21 |
| relay | 7.9 | 92 |
| fetch | 55 | 3,758 |
| store | 23 | 201 |
| commit | 21 | 92 |

| 40 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 29 | 175 | 574 |
| Pluck, cores | 0.54 | 0.67 | 0.79 |
| Simulated links | 1 | 1.2 | 1.3 |
| Links, worst moment | 1.2 | 1.5 | 1.8 |
| The rest | 0.44 | 1.8 | 2.5 |
| Stolen | 1 | 4 | 4.8 |
| Idle | 4.4 | 5.9 | 6.1 |
| Sent, MB/s | 88 | 111 | 124 |
| Written, MB/s | 143 | 199 | 233 |
| Disk busy, % | 18 | 27 | 31 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq28 | 574 | 0.53 | 1.1 | 1.3 | 0.11 | 4.8 | 1.5 | 75 | 40 | 24 |
| daq39 | 385 | 0.44 | 1.1 | 1.3 | 0.13 | 4.6 | 1.7 | 74 | 26 | 22 |
| daq24 | 211 | 0.54 | 1.2 | 1.5 | 0.2 | 4 | 1.9 | 69 | 39 | 27 |
| daq23 | 175 | 0.48 | 1.2 | 1.3 | 0.66 | 3.4 | 2.3 | 66 | 46 | 22 |
| daq26 | 156 | 0.67 | 1.3 | 1.5 | 0.82 | 3 | 2.3 | 76 | 96 | 25 |
| control1 |  | 0.52 | 0 | 0 | 0.39 | 0.58 | 6.6 | 1.3 | 2.7 | 12 |
| control2 |  | 1.8 | 0 | 0 | 0.62 | 2.4 | 3.1 | 13 | 2.8 | 19 |
| control3 |  | 0.38 | 0 | 0 | 0.3 | 0.19 | 7.3 | 1.3 | 3.2 | 8.8 |
