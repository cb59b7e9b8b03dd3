# The figures of 0.2.0

These are all runs behind the one-machine rows of [Performance](../docs/performance.md). Cells list the rounds in order, and none is left out.

## First series: ec8c2283 beside bae1f6b

The machine was a quiet virtual machine of 32 cores (AMD EPYC, Zen 3, no AVX-512) with 128 GB and one disk. Its host had other tenants. Both builds are GCC's at `-O2`.
They took turns, and every load had a new seed. Round N used the Nth of [the three files of measured waveforms](the-rice-codec.md). Waits are in ms.

### Building alone (15) and receiving (16)

| | bae1f6b | ec8c2283 |
|---|---|---|
| `taskset -c 0-7 bench-building --seconds 3`, GB a CPU-second | 1.59, 1.50, 1.60 | 1.47, 1.53, 1.60 |
| The same with `--waveform` | 1.58, 1.50, 1.59 | 1.57, 1.47, 1.59 |
| `bench/receiving.py PLUCK --repeats 1`, cores for each of 30 links | 0.145, 0.147, 0.143 | 0.086, 0.084, 0.087 |
| Of that in the kernel | 0.051, 0.052, 0.051 | 0.034, 0.031, 0.033 |

Neither build lost any of a run's 375 million samples, and all 800 records were complete. Building did not gain on this processor, since [the codec's gain needs AVX-512](from-the-ring-to-two-copies.md).

### Readers (5)

`taskset -c 0-23 bench/beside-readers.py PLUCK --rounds 1 --reader-cores 24-31 --seconds 6 --exported 5000 --followed 30000`, which is 45 kHz of `mixed` on `wide`, on the disk.
Nothing was refused, and every run was verified. The readers go over an earlier run as fast as their eight cores allow. The script failed on bae1f6b, which has no `runs --json`; it no longer uses that.

| Readers | A pass when idle, s | Beside the load | p50 | p99 | The commit stage's p99 |
|---|---|---|---|---|---|
| None | | | 20, 20, 21 | 28, 28, 27 | 15, 15, 15 |
| `export` | 3.40, 3.42, 3.28 | 4.57, 4.45, 4.14 | 22, 21, 21 | 37, 37, 33 | 23, 23, 19 |
| A follower in Python | 0.79, 0.61, 0.59 | 0.75, 0.67, 0.65 | 22, 22, 21 | 29, 29, 28 | 16, 16, 15 |
| 20 followers | | 2.32, 2.30, 2.09 | 23, 23, 23 | 35, 35, 44 | 19, 19, 17 |
| 20 of `verify` | | 5.30, 5.14, 4.99 | 26, 25, 24 | 41, 63, 45 | 23, 21, 19 |

### The archive's cost (2, 3, 4)

`bench/archive-cost.py PLUCK --rounds 1`, with the storage nodes and both folders on the one disk. bae1f6b has no archive, so the same build ran without it, in turn.
Nothing was refused, and every record was verified, also in each folder alone. There, measured waveforms are checked by their checksums only.

| Load | Archive | p99: small; all modules | Samples, MB | One copy, MB | Archivers' CPU, s | Storage nodes' | The rest took, s |
|---|---|---|---|---|---|---|---|
| `--seconds 10` | off | 27, 26, 26; 27, 26, 28 | 312, 312, 312 | 171, 171, 171 | | 6.39, 6.13, 5.99 | |
| | on | 30, 30, 29; 35, 29, 39 | 310, 313, 312 | 164, 165, 165 | 1.11, 1.23, 1.08 | 7.83, 8.15, 7.50 | 0.2, 0.1, 0.0 |
| `--profile deep --hosts 5 --waveform FILE --rate 850 --seconds 12` | off | 68, 83, 77; 46, 31, 43 | 3480, 3356, 3450 | 942, 779, 637 | | 12.15, 11.45, 11.04 | |
| | on | 101, 57, 72; 76, 55, 42 | 3398, 3431, 3446 | 903, 780, 621 | 2.77, 2.46, 2.11 | 13.95, 13.20, 11.96 | 0.7, 0.7, 0.5 |
| The same with `--seconds 8 --outage` | off | 45, 46, 42; 49, 23, 32 | 2282, 2296, 2286 | 618, 533, 422 | | 8.54, 8.38, 7.44 | |
| | on | 42, 41, 44; 31, 34, 36 | 2253, 2253, 2222 | 599, 512, 401 | 2.38, 2.29, 1.89 | 10.19, 9.84, 8.55 | 2.7, 2.5, 1.2 |

The archivers alone take 0.82, 0.72 and 0.61 CPU-seconds for a GB. **With what the storage nodes spend on serving them it is 1.34, 1.23 and 0.88,** and that is the figure to judge. Counted so, `wide` costs 0.26, 0.33 and 0.26 cores.

**600 modules at 200 kHz gave no figure with the archive on.** The options were `--hosts 40 --set modules=600 --set sample_period_ns=10240 --set buffer_s=10 --dir /dev/shm --rate 200000 --clients 256 --seconds 8 --volume-s 2`.
All three rounds were ended by a limit of 150 s that had been put on the script. Without the archive, two rounds refused nothing, had a p99 of 267 and 212, and verified 1.6 million records.
The third did not get even that far, while the machine's processors waited 194 s for the host's.

### The soak (1)

`taskset -c 24-31 bench/archive-soak.py PLUCK FOLDER --quota-mb 48`, once, with the seed 263704. A filling took 35 s, and there were 20.5. The trials of the next section ran meanwhile, on the other cores.
Each folder alone had all 14,205,875 saved records, with every sample right. 15,898 decisions were refused and 57,136 records had gaps, none more than 3 s from a fault.
The cold starts, after the fifth and twentieth readings, took 1.74 and 1.89 s.

| | In the middle of each filling |
|---|---|
| The archive's lag, s | 0.4 0.7 0.4 1.1 1.1 1.0 1.1 1.3 1.2 0.8 1.2 0.4 0.3 0.5 0.6 0.4 0.7 1.0 0.6 1.2 0.6 |
| The fullest node, MB | 11 21 16 14 14 23 17 17 15 22 16 14 14 14 14 14 16 15 15 15 25 |
| All nodes' memory, MB | 156 167 171 173 176 170 180 186 181 180 203 204 208 206 219 218 219 220 221 218 168 |
| A lookup, ms | 24 32 29 48 37 35 41 43 31 40 31 39 34 39 35 36 39 30 32 43 36 |
| The cluster's folders, MB | 116 121 123 122 123 128 126 122 119 170 175 170 171 172 174 172 172 174 175 176 134 |
| Files in them | 391 419 460 453 459 404 443 452 467 405 457 460 465 459 462 469 439 452 457 457 412 |

The nodes' logs reached 0.01 MB. Memory rose in two steps and the folders in one, and the last cold start took all or most of that back. So nothing seems to grow with the records, but the steps' cause was not looked for.

### Slow and cut-off data hosts (12)

`bench/faults.py PLUCK --limping CASE --rounds 1 --dir /dev/shm` at 100 kHz, five times for each of the five cases that the target names. The cases had their full length.
**To fit the time, two clusters ran at once, on 12 cores each.** Every run with a fault was verified, and no check failed. No trigger was refused unless it needed a struck host.

| Case | Calm p99 | The others' p99 | Median ratio | Their longest |
|---|---|---|---|---|
| `slow_host` | 46, 43, 42, 42, 42 | 50, 75, 61, 62, 101 | 1.48 | 77, 126, 92, 96, 153 |
| `host_cut` | 44, 53, 37, 47, 37 | 107, 69, 90, 83, 87 | 2.35 | 153, 90, 122, 118, 109 |
| `wrong_mtu` | 54, 41, 42, 44, 47 | 102, 85, 71, 119, 152 | 2.07 | 164, 139, 115, 174, 215 |
| `rack_dies` | 47, 51, 45, 46, 45 | 150, 146, 125, 131, 136 | 2.86 | 209, 208, 179, 152, 216 |
| `rack_cut` | 55, 44, 45, 42, 44 | 132, 158, 202, 153, 238 | 3.64 | 294, 201, 286, 272, 414 |

In `wrong_mtu`, 498,630, 54,820, 349,222, 517,094 and 341,611 of 1.9 million were refused for the struck host's modules. The other cases refused none.

### A long run

`bench/long-run.py PLUCK FOLDER --rate 400000`, once. It saved 67,215,497 records with no refusal or gap, and does not verify their samples.

| | |
|---|---|
| A lookup among over 55 million, while the run is live: median, longest | By number 41, 60; by time 43, 60 |
| Once it has stopped | 32, 45; 34, 59 |
| The leader is killed, paused, killed: a retry of record 1 is answered after | 0.64, 0.69, 0.71 s. The longest wait of any trigger was 735 ms. |
| MB at 5 and at 50 million records | Leader 156, 160; standby 48, 48; etcd 16, 23; storage 6, 7; builder 7, 7; readout 2, 2 |

## Second series: 8f84d557 beside bae1f6b

Another machine of the same kind ran three rounds, with bae1f6b first in each. The seeds were 24793030, 579512324 and 487511473; dumps and faults drew their own. No check failed.
**It was less quiet for the new build:** its processors waited 3, 17 and 26 s for the host's in rounds of about 260 s, and at most 2 s in bae1f6b's of 50 s.

### The leader (6, 7, 8) and `wide`

`bench/many-hosts.py run PLUCK --rate R --seconds 8 --clients N`, and `pluck bench --rate R` on the disk. For lack of time, only the trials marked (v) had their samples verified.

| Build | Offered, kHz; clients | Saved, kHz | Refused | Worst p99 | Held | Sequencer, µs | It ran; waited for a core, % |
|---|---|---|---|---|---|---|---|
| bae1f6b | 200; 4 | 177, 149, 173 | 0, 325,172, 0 | 1141, 2022, 1267 | Never | | |
| 8f84d557 | 200; 4, in rounds 2 and 3 | 196, 198 | 0 | 229, 138 | No, yes | 2.89, 2.79 | 56, 54; 39, 39 |
| | 250; 4 | 248 (v), 228, 208 | 0 | 133, 789, 1661 | Yes, no, no | 2.67, 2.83, 2.88 | 65, 64, 59; 28, 33, 37 |
| | 300; 4, in round 1 | 269 | 0 | 931 | No | 2.58 | 69; 27 |
| | 225; 256 | 222, 141, 183 | 0, 611,328, 13,632 | 260, 2164, 2047 | Never | 3.03, 2.89, 3.46 | 66, 60, 63; 31, 33, 33 |
| | `wide`, 20 for 4 s | 20 (v) in each | 0 | 25, 27, 26 | Always | 11.1, 12.1, 11.5 | 22, 23, 22; 13 |
| | `wide`, 450 for 8 s | 449 (v), 449, 449 | 0 | 39, 47, 42 | Always | 1.54, 1.63, 1.53 | 68, 72, 68; 1, 0, 1 |

On 40 hosts the sequencer is hardly ever idle, and waits for a core for a third of the time. One client was not tried, and no sustained rate was searched for. `wide` fetched at most 1.0002 times the union.

### From the rings to two copies (14)

`bench/cpu-per-byte.py PLUCK --cases striped-paced saturated --repeats 1 --seconds 3`, on noise. Nothing was refused, and all was verified.

| Case | Build | GB a CPU-second | GB/s | p99 |
|---|---|---|---|---|
| Striped and paced | bae1f6b | 0.407, 0.449, 0.446 | 1.10, 1.09, 1.08 | 375, 59, 59 |
| | 8f84d557 | 0.498, 0.489, 0.486 | 1.10, 1.09, 1.08 | 139, 52, 61 |
| Saturated | bae1f6b | 0.639, 0.604, 0.632 | 3.43, 3.33, 3.39 | 135, 190, 141 |
| | 8f84d557 | 0.678, 0.641, 0.678 | 3.43, 2.91, 2.82 | 118, 617, 700 |

**Saturated, the new build moved 13 and 17% less in two rounds.** The cause is not known. Those were the two noisy rounds, and only its trials followed 450 kHz on the same disk, which slows after a burst.

### Slow control hosts (11)

As for the data hosts above, but with three rounds, and three clusters at once on 12, 10 and 10 cores. Nothing was refused, and every run with a fault was verified.

| Case | Calm: the worst second's p99 | From the fault's fourth second | Longest wait |
|---|---|---|---|
| `slow_leader` | 95, 68, 56 | 66, 66, 68 | 876, 569, 588 |
| `slow_etcd` | 81, 78, 105 | 118, 198, 87 | 471, 531, 492 |
| `slow_control_disks` | 93, 78, 69 | 91, 103, 56 | 104, 116, 91 |

### Dumps (18)

`bench/dump.py PLUCK CASE --dir /dev/shm`, once each, so no disk was measured. Both dumps were complete and verified by value, and no other trigger was refused or had a gap.
Waits are the median of the seconds' p99, and the worst.

| Case | Samples in the run | Saved after | Before | Both copies | The takeover | Later |
|---|---|---|---|---|---|---|
| `host`, at full size | 52.4 GB | 47.4 s | 19.8, 20.9 | 25.1, 76.5 | 112, 199 | 24.0, 25.2 in the first 7 s of draining |
| `array --hosts 40 --slower 16` | 29.5 GB | 91.5 s | 36.2, 38.8 | 46.4, 177 | 417, 617 | 38.5, 38.8 |

## Not run, for lack of time

The start of many hosts (9), target 14 on measured waveforms, the archive at 200 kHz again, the hand-over alone, `hot`, `incast`, `overload`, failures of other nodes than the leader, and the users' commands.
bae1f6b did not run beside the readers, the faults or `wide`.
