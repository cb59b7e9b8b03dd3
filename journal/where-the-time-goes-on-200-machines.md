# Where the time goes on 200 machines

Commit 7812a4c9 on the whole of `array`, with default settings but for the buffers. **No rate held.** With the real bytes nothing was refused up to 50 kHz, and 0.6% of 100 kHz. The waits' tail was too long at every rate.

## The questions

The leader's rows, [the choice of whom to pull from](whom-to-pull-from.md) and links that keep time had not met the whole of `array`. A trigger there meets up to twenty groups, and the leader has 200 hosts behind one port, so no smaller cluster could tell:

1. Do 20 kHz from a cold start, 50 and 100 kHz hold with the real bytes and default settings? How does the bare model do in turn, and where does the time go?
2. What do the loss of the leader's host and of a rack cost?
3. With few bytes, do 200 and 500 kHz from 256 clients hold, and what does the leader send for a trigger?
4. If the time allows, what changes with measured waveforms? It did not, and adding a spare host was not tried either.

## The real bytes

600 modules lay on 200 data machines in ten racks, beside three control machines and a client. Each had 8 shared cores, some had no AVX-512, and none was left out. Their network runs through tunnels that use those cores.
They played `mixed` from one client for 20 s on simulated noise, with `buffer_s = 2` and `hold_s = 0.75`. Waits are p50 / p99 in ms, and **each is a single run.**

| Offered, kHz | GB/s kept | Refused | Small triggers | All modules | Of the p99: `lag`; `fetch` | The bare model, in turn: small; all |
|---|---|---|---|---|---|---|
| 20, from a cold start | 9.2 | 0 | 74 / 300 | 139 / 518 | 252; 84 | 73 / 288; 114 / 303 |
| 50 | 22 | 0 | 82 / 474 | 138 / 751 | 38; 151 | |
| 100 | 42 | 0.6% | 154 / 1,132 | 348 / 2,919 | 101; 403 | 225 / 1,283; 467 / 1,600 |

**The comparison flatters Pluck.** The model's leader sat on a machine with 2.4 and 3.8 cores stolen, and its commits had a p99 of 124 and 295 ms. Pluck's leader had 0.2 stolen. On the other hand the model ran for only 8 and 10 s, and does not wait for links.

No record was incomplete, and the command's own checks of the log passed. **The samples are as good as unverified.** We gave `verify` 19 s for the first run, and only 4 of its 200 parts finished. They found no fault in 8,192 records and 4 GB.
At most 1.005 times the union was fetched, and 0.43, 0.44 and 0.45 bytes crossed the network for each one kept.

972fa891 had 60 / 868 at 20 kHz, and refused 10% of 50 kHz and 14% of 100, with a p99 of 5 and 13 s. That was on other machines. Only 8 to 11 of these had over two cores stolen, where a tenth or more is usual, so some of the gain may be theirs.

## The limit

Six round trips and two syncs make a wait of 14 ms. The median port is full at about 200 kHz, and the slowest tenth at 84 to 93. Every job needs every host of its group, so 100 kHz was at the edge of these machines.
The median at 20 kHz is five times the limit. Of its 74 ms, 21 are the commit, 12 the store, 9 the job's tick, 6 the fetch and 5 the relay. A trigger waits for the slowest of its jobs.

## Why the last ones were last

The median host had four to five and a half of its eight cores idle. Pluck took 0.3 to 0.6 of one, and the simulated links 1.3 to 1.4.

1. **At 20 kHz, one host's links.** `lag` had a p99 of 436 ms in one group, and of at most 92 in the other nineteen. That group had a host with 4.4 cores stolen, whose links took 2.4 of the rest.
2. **At 50 and 100 kHz, the sickest host.** It had 4.7 and 4.6 cores stolen, and its links took 1.7. At 100 kHz it sent 96 MB/s, and its parts took 180 ms where the median host's took 19. The refusals came in two spells, for a group's backlog.

So the machines mostly wait, for the slowest one or two in 200. Such a host must send its own samples, and no other can do that for it. On a detector it would not have to make them too.

The lead did not move during these loads. It moved three times while the hosts touched their rings, and a standby took over once while the 200 `verify` commands filled the ports.

## The leader's host, and then a rack

At 20 kHz the leader's machine was cut off from all others, and 6 s later a rack of 20 data hosts too. Each cut took about 2 s to reach all machines. The run was not verified.

| Fault | Triggers that need no lost host | Others |
|---|---|---|
| The leader's host | The longest wait was 1.7 s, where the target is 1. 18 were refused as older than the buffer; this mix sends some up to 2 s late, which is all of it. | |
| The rack | None was refused. The seconds' p99 was 531, 161, 489 and 306 ms, and then 120 to 163. Before any fault it had been 224 to 499. | They waited up to 3.2 s, and 39,661 records were incomplete. |

## Few bytes

The same machines at 1/256 of the bytes, with 256 clients on one machine. This is an emulation, and was not verified.

| Offered, kHz | Saved | Refused | Small triggers | `commit` | The sequencer: busy; µs for a trigger | The leader sends for a trigger |
|---|---|---|---|---|---|---|
| 200, for 12 s from a cold start | 199 | 0 | 103 / 401 | 46 / 185 | 61%; 3.1 | 152 B |
| 500, for 8 s | 425 | 0 | 654 / 1,678 | 268 / 721 | 74%; 1.8 | 152 B |

**The commit is the limit here,** and the data hosts are idle. At 500 kHz the leader's machine sent 74 MB/s and a standby's 71, a third of what their ports had passed, and neither had cores stolen. We suppose that pages of megabytes, one at a time on one connection, are that slow on this network, and have not shown it.
The client's machine also fell behind at that rate, by 72 ms at the p99.

With the real bytes the leader sent 984, 612 and 410 B for a trigger at 20, 50 and 100 kHz. That is 41 MB/s at 100 kHz, where few bytes needed 30 at 200. We did not find out why.

## What to do next

- Time the steps of a commit on such machines, and try two pages under way. It is the largest stage of every median, and the limit with few bytes.
- Find what else the leader sends with the real bytes.
- Run the model's leader where Pluck's is, and give `verify` a minute for 20 s of 20 kHz.

## The tables

As `bench/time-table.py` prints them. Processes' times can include what was stolen from them, which makes "the rest" too low, or even negative. The last two are those of few bytes. `control2` led in all five.

### 20,000 Hz for 20 s

Saved 19,974 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.2 ms, a sync of 0.6 ms and a disk of 2.2 GB/s. 6 round trips and 2 syncs make a wait of **14 ms**.
A host must send 888 B for each trigger. The median port passes 169 MB/s and a tenth under 75, so they are full at **191 and 84 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 74 | 300 |
| full_detector | 139 | 518 |
| intake | 0.13 | 1.2 |
| ready | 0.065 | 0.065 |
| plan | 0.065 | 0.39 |
| lag | 0.065 | 252 |
| queue | 9.4 | 15 |
| relay | 5.2 | 25 |
| fetch | 6.3 | 84 |
| store | 12 | 46 |
| commit | 21 | 55 |

| 200 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 8.8 | 15 | 57 |
| Pluck, cores | 0.31 | 0.35 | 0.45 |
| Simulated links | 1.3 | 1.5 | 3.4 |
| Links, worst moment | 1.4 | 1.8 | 4.2 |
| The rest | 0.55 | 2 | 2.3 |
| Stolen | 0.14 | 1.4 | 4.4 |
| Idle | 5.4 | 6.5 | 6.9 |
| Sent, MB/s | 20 | 26 | 27 |
| Written, MB/s | 46 | 54 | 58 |
| Disk busy, % | 13 | 15 | 17 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq23 | 57 | 0.24 | 2.4 | 3.1 | -0.099 | 4.4 | 1 | 17 | 0.57 | 6.2 |
| daq119 | 41 | 0.18 | 1.5 | 2 | 0.34 | 3.7 | 2.3 | 22 | 9.3 | 5.3 |
| daq142 | 35 | 0.16 | 1.5 | 2 | 0.095 | 3.7 | 2.4 | 16 | 2.3 | 8.6 |
| daq92 | 32 | 0.24 | 1.8 | 2.2 | 0.44 | 3.2 | 2.4 | 21 | 6.7 | 12 |
| daq129 | 32 | 0.28 | 1.5 | 1.9 | -0.047 | 2.5 | 3.7 | 22 | 20 | 13 |
| control1 |  | 0.43 | 0 | 0 | 0.64 | 3.6 | 3.3 | 0.85 | 0.14 | 2.2 |
| control2 |  | 2 | 0 | 0 | 1.2 | 0.17 | 4.7 | 28 | 8.1 | 15 |
| control3 |  | 0.65 | 0 | 0 | 0.74 | 0.72 | 6 | 3.3 | 8 | 19 |

### 50,000 Hz for 20 s

Saved 49,662 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.2 ms, a sync of 0.6 ms and a disk of 2.2 GB/s. 6 round trips and 2 syncs make a wait of **14 ms**.
A host must send 854 B for each trigger. The median port passes 169 MB/s and a tenth under 75, so they are full at **199 and 87 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 82 | 474 |
| full_detector | 138 | 751 |
| intake | 0.26 | 1.8 |
| ready | 0.065 | 0.065 |
| plan | 0.065 | 0.52 |
| lag | 0.065 | 38 |
| queue | 9.4 | 14 |
| relay | 5.2 | 27 |
| fetch | 12 | 151 |
| store | 15 | 55 |
| commit | 21 | 46 |

| 200 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 12 | 20 | 82 |
| Pluck, cores | 0.44 | 0.49 | 0.62 |
| Simulated links | 1.3 | 1.5 | 3.2 |
| Links, worst moment | 1.5 | 1.8 | 3.8 |
| The rest | 0.76 | 2.1 | 2.5 |
| Stolen | 0.26 | 1.5 | 4.7 |
| Idle | 4.9 | 5.9 | 6.4 |
| Sent, MB/s | 49 | 55 | 62 |
| Written, MB/s | 94 | 106 | 117 |
| Disk busy, % | 15 | 17 | 25 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq142 | 82 | 0.34 | 1.7 | 2.3 | -0.12 | 4.7 | 1.3 | 43 | 2.1 | 7.5 |
| daq92 | 53 | 0.49 | 1.7 | 2.4 | 1 | 1.2 | 3.7 | 49 | 59 | 16 |
| daq36 | 49 | 0.31 | 1.7 | 2 | 0.012 | 4.2 | 1.7 | 42 | 3.9 | 13 |
| daq23 | 35 | 0.36 | 2.2 | 2.6 | 0.62 | 2.4 | 2.4 | 42 | 4.8 | 6.9 |
| daq145 | 34 | 0.62 | 3.2 | 3.8 | 0.99 | 0.42 | 2.7 | 42 | 32 | 20 |
| control1 |  | 0.49 | 0 | 0 | 0.83 | 1.1 | 5.7 | 1.4 | 1.7 | 3.9 |
| control2 |  | 2.2 | 0 | 0 | 1.3 | 0.073 | 4.4 | 39 | 11 | 15 |
| control3 |  | 0.67 | 0 | 0 | 0.67 | 0.025 | 6.7 | 5.5 | 11 | 16 |

### 100,000 Hz for 20 s

Saved 96,230 Hz and refused 12,430: 12430 refused (module 494: readout backlog); the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.2 ms, a sync of 0.6 ms and a disk of 2.2 GB/s. 6 round trips and 2 syncs make a wait of **14 ms**.
A host must send 805 B for each trigger. The median port passes 169 MB/s and a tenth under 75, so they are full at **211 and 93 kHz**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 154 | 1,132 |
| full_detector | 348 | 2,919 |
| intake | 0.59 | 59 |
| ready | 0.065 | 0.065 |
| plan | 0.13 | 6.3 |
| lag | 0.065 | 101 |
| queue | 7.3 | 21 |
| relay | 7.9 | 67 |
| fetch | 21 | 403 |
| store | 21 | 168 |
| commit | 38 | 117 |

| 200 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 19 | 39 | 180 |
| Pluck, cores | 0.63 | 0.73 | 0.88 |
| Simulated links | 1.4 | 1.6 | 2.7 |
| Links, worst moment | 1.5 | 2 | 3.2 |
| The rest | 1 | 2.4 | 2.9 |
| Stolen | 0.32 | 1.5 | 4.6 |
| Idle | 4.1 | 5.3 | 5.7 |
| Sent, MB/s | 95 | 113 | 119 |
| Written, MB/s | 177 | 209 | 233 |
| Disk busy, % | 17 | 25 | 41 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq142 | 180 | 0.65 | 1.7 | 1.9 | -0.063 | 4.6 | 1.1 | 96 | 30 | 22 |
| daq119 | 103 | 0.52 | 1.4 | 1.6 | 1.5 | 1.3 | 3.6 | 79 | 85 | 16 |
| daq145 | 77 | 0.88 | 2.7 | 3.1 | 1.4 | 0.21 | 2.8 | 83 | 85 | 20 |
| daq23 | 77 | 0.79 | 2.4 | 3 | 0.53 | 2.7 | 1.6 | 90 | 40 | 22 |
| daq64 | 61 | 0.77 | 1.5 | 1.8 | 0.84 | 2.2 | 2.8 | 112 | 140 | 24 |
| control1 |  | 0.55 | 0 | 0 | 0.94 | 1.4 | 5.3 | 6.7 | 3.9 | 5.8 |
| control2 |  | 2.8 | 0 | 0 | 1.2 | 0.24 | 3.7 | 47 | 17 | 10 |
| control3 |  | 0.71 | 0 | 0 | 0.83 | 0.71 | 5.8 | 25 | 13 | 13 |

### 200,000 Hz for 12 s

Saved 198,881 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms.

The median machine has a round trip of 2.2 ms, a sync of 0.6 ms and a disk of 2.2 GB/s. 6 round trips and 2 syncs make a wait of **14 ms**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 103 | 401 |
| full_detector | 115 | 413 |
| intake | 0.66 | 7.9 |
| ready | 0.065 | 0.065 |
| plan | 0.13 | 1.7 |
| lag | 0.065 | 0.065 |
| queue | 9.4 | 27 |
| relay | 8.4 | 31 |
| fetch | 0.2 | 21 |
| store | 9.4 | 29 |
| commit | 46 | 185 |

| 200 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 5.6 | 7.6 | 13 |
| Pluck, cores | 0.19 | 0.23 | 0.29 |
| Simulated links | 0.066 | 0.083 | 0.11 |
| Links, worst moment | 0.08 | 0.12 | 0.15 |
| The rest | 0.32 | 0.56 | 1 |
| Stolen | 0.056 | 0.68 | 2.5 |
| Idle | 7.5 | 7.6 | 7.7 |
| Sent, MB/s | 1.2 | 1.3 | 1.6 |
| Written, MB/s | 3.6 | 3.9 | 9.2 |
| Disk busy, % | 8.2 | 11 | 14 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq116 | 13 | 0.078 | 0.1 | 0.14 | 0.4 | 2.5 | 5 | 0.79 | 0.13 | 2.1 |
| daq142 | 13 | 0.079 | 0.092 | 0.12 | 0.53 | 2.3 | 5.2 | 0.88 | 0.28 | 3.4 |
| daq56 | 13 | 0.081 | 0.1 | 0.12 | 0.46 | 1.9 | 5.5 | 0.85 | 0.29 | 2.8 |
| daq184 | 13 | 0.087 | 0.095 | 0.13 | 0.45 | 2.2 | 5.3 | 1 | 0.3 | 3.3 |
| daq91 | 12 | 0.12 | 0.1 | 0.14 | 0.54 | 1.6 | 5.8 | 0.82 | 0.94 | 8.1 |
| control1 |  | 0.63 | 0 | 0 | 0.75 | 0.35 | 6.4 | 25 | 12 | 6.4 |
| control2 |  | 3 | 0 | 0 | 1.3 | 0.19 | 3.5 | 36 | 21 | 7 |
| control3 |  | 0.65 | 0 | 0 | 0.75 | 1.3 | 5.3 | 23 | 9.9 | 9.3 |

### 500,000 Hz for 8 s

Saved 424,875 Hz and refused 0: the p99 of small is over 250 ms; the p99 of full_detector is over 250 ms; the backlog grew.

The median machine has a round trip of 2.2 ms, a sync of 0.6 ms and a disk of 2.2 GB/s. 6 round trips and 2 syncs make a wait of **14 ms**.

| Wait or stage, ms | Typical | Slowest 1% |
| --- | --- | --- |
| small | 654 | 1,678 |
| full_detector | 654 | 1,678 |
| intake | 59 | 1,208 |
| ready | 0.065 | 0.065 |
| plan | 0.33 | 13 |
| lag | 0.065 | 0.065 |
| queue | 6.3 | 34 |
| relay | 10 | 42 |
| fetch | 0.33 | 23 |
| store | 7.9 | 27 |
| commit | 268 | 721 |

| 200 data hosts | Half | 90% | The last |
| --- | --- | --- | --- |
| Mean time of a part, ms | 5.3 | 7.2 | 17 |
| Pluck, cores | 0.17 | 0.21 | 0.27 |
| Simulated links | 0.066 | 0.081 | 0.11 |
| Links, worst moment | 0.08 | 0.1 | 0.17 |
| The rest | 0.26 | 0.48 | 0.98 |
| Stolen | 0.04 | 0.44 | 2.7 |
| Idle | 7.5 | 7.7 | 7.8 |
| Sent, MB/s | 1.9 | 2.4 | 2.7 |
| Written, MB/s | 4.6 | 5.3 | 18 |
| Disk busy, % | 6.9 | 9.6 | 13 |

| The slowest and the control hosts | Part, ms | Pluck, cores | Simulated links | Links, worst moment | The rest | Stolen | Idle | Sent, MB/s | Written, MB/s | Disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| daq106 | 17 | 0.1 | 0.11 | 0.14 | 0.44 | 2.7 | 4.8 | 1.3 | 0.24 | 4.9 |
| daq15 | 16 | 0.11 | 0.11 | 0.17 | 0.36 | 2.7 | 4.7 | 1.3 | 0.23 | 5.3 |
| daq56 | 14 | 0.079 | 0.099 | 0.12 | 0.43 | 1.8 | 5.7 | 1.2 | 0.42 | 4.2 |
| daq69 | 14 | 0.1 | 0.083 | 0.1 | 0.44 | 2.1 | 5.4 | 1.6 | 0.4 | 4.4 |
| daq116 | 13 | 0.11 | 0.093 | 0.12 | 0.46 | 1.4 | 6 | 1.2 | 1.4 | 8.5 |
| control1 |  | 0.88 | 0 | 0 | 0.97 | 1.2 | 5 | 29 | 16 | 8.9 |
| control2 |  | 3.6 | 0 | 0 | 1.4 | 0.087 | 2.9 | 74 | 42 | 7.2 |
| control3 |  | 0.91 | 0 | 0 | 0.91 | 0.12 | 6.2 | 71 | 30 | 9 |
