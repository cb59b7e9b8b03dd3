# The new data path on real machines

The question was whether parts by host, a local first copy and queues by group bring the full detector near the bare model of
that pattern (the floor), which ran in turn on the same machines. They are shared AMD EPYC virtual machines with a round trip of
about 3 ms. Each data machine has a readout, builder and storage node; there are three control machines and a client. Every figure is
one run of `pluck bench -c FILE --no-verify`. Waits are p50 / p99 / longest, in ms.

## 30 machines of 4 cores (fdec1e2; 3 s buffers, `hold_s = 2`)

| Load | Pluck | Floor |
|---|---|---|
| 4 kHz, which is 20 on 150 | 32 / 49 / 73 | 21 / 33 / 51 |
| 16 kHz, verified | 45 / 84 / 114 | 31 / 49 / 60 |

A commit took 16 ms at the median against the floor's 4, which is all of the difference in the medians. Pluck spaces pages by 7 ms, and then
swaps in etcd, which the floor does not have. In `flood` accepted triggers waited 12.8 s, and in `roaming` bystanders waited as long
as the hot triggers, 1.2 s. Both were changed before the last runs below.

## 150 machines of 4 cores (b66e99f; 3 s buffers, ten of 160 left out)

| Load, 8 s | Pluck | Floor |
|---|---|---|
| 20 kHz | 58 / 213 / 335 | 35 / 118 / 155 |
| 80 kHz | 62 kHz saved, 965 / 2,097 / 3,512 | 56 / 176 / 255 |

At 80 kHz decisions waited 117 ms before the leader looked at them, so its thread was the limit. Thirty machines had shown nothing of that.
[Four changes](the-leaders-thread-with-150-hosts.md) then took 40% off its instructions.

## The full detector (b7dbcc5; 150 machines of 8 cores, 10 s buffers, `hold_s = 3`, ten of 160 left out)

| Load | Refused | Small | All modules | Floor's p99: small (all modules) |
|---|---|---|---|---|
| `mixed`, 20 kHz, 60 s, cold; verified in 150 parts | 0 | 39 / 159 / 765 | 62 / 308 / 692 | 58, 106, 144 (60, 157, 162) |
| 40 kHz, 30 s | 0 | 67 / 197 / 472 | 95 / 271 / 420 | 92 (110) |
| 80 kHz, 15 s | 5.9%; 72 kHz saved | 583 / 1,258 / 2,081 | 633 / 1,820 / 2,055 | 146, 133 (181, 162) |
| 20 kHz, 6 s, later | 0 | 72 / 191 / 329 | 130 / 244 / 284 | |
| `giants`, 8 s, just after that | 0 | 93 / 223 / 418 | 151 / 310 / 417 | |
| `bystanders`, 5 s | 0 | 56 / 142 / 223 | | |
| `hot`, 6 s: its bystanders | 27% of the hot ones | 69 / 271 / 476 | | |
| `roaming`, 6 s: its bystanders | 6% of the hot ones | 68 / 342 / 885 | | |
| `flood` at 60 kHz, 15 s | 79% | 487 / 1,686 / 4,319 | 621 / 1,745 / 4,316 | |
| 20 kHz, a machine destroyed: triggers that need none of its links | 1 trigger, on all modules | 67 / 1,099 / 1,342 | | |

The floor's runs last 4 s. The network carried 0.40 to 0.41 bytes for each byte of the union in the `mixed` runs. One data machine
sent 581 packets a second when idle, and had 1,106 sockets open, 20 s after all had verified a run. With 30 machines it was 355 and 372.

- **Sick machines came and went.** In the first run one machine's parts took 31 ms on average and the next worst 8. Later it was another.
  The floor did not name the first when the ten were picked. The medians rose from 39 to 72 ms over six minutes at the same load, and the
  floor's from 28 to 35. Why Pluck's rose more is not known. The clocks were set again in between.
- **80 kHz is still limited by the leader's thread:** decisions waited 403 ms there. The 40% in instructions bought 62 to 72 kHz, on
  other machines, so the rest is probably system calls: 12,500 messages a second. It was not profiled on these machines.
- **A tick of 10 ms in place of 5 lost.** It was built by changing `job_interval_between_hosts` alone, and not committed. At 80 kHz it saved 68 kHz,
  since batches are then cut by their size and their number hardly fell (3,600 a second against 4,000). At 20 kHz the waits were 69 / 153 / 225.
  Larger batches are the next thing to try.
- **A dead machine costs nothing much for 10 s, and then a second.** When its group's 10 s of waiting triggers get their records, the leader is
  behind for about two seconds: decisions waited 805 ms at the p99. With 3 s buffers the same p99 was 92 ms. Giving new triggers an allowance
  in the planner did not cure that. Finished parts are not logged, so all of those records are made at once.
- **`hot` is refused** although the machines could carry one hot module each. Where two hot modules share a group they cannot; which was the
  case here was not looked at.
- **`flood`** was offered at a base rate that the leader barely holds, so "did not recover" says little. It drained in 0.8 s.

## 30 machines again, with profiles (253aa5a)

| Load | Pluck | Floor |
|---|---|---|
| 4 kHz, three runs | 40 / 76, 52 / 126, 43 / 66 | 37 / 68 |
| 16 kHz | 58 / 244 | 76 / 177 |
| 16 kHz, while one machine's parts took 318 ms and the next worst 22 | 171 / 1,191 | |
| `hot` at 4 kHz | 271 / 348, of which 235 in the leader's queue; bystanders 83 / 145, and 41 / 75 alone | 34 / 85; bystanders 30 / 74 |

The waits did not drift with time, but followed one machine that had a third of its time stolen. At 16 kHz a storage node's main thread took 0.4 to 0.5 cores, a
quarter of it in waking. This led to [relieving slow hosts](slow-hosts-and-hot-regions.md), [fewer syncs](the-cost-of-a-stored-byte.md) and [larger jobs](the-leader-at-80-khz.md).

## 150 machines of 4 cores (fd08246; those changes and the Rice codec, but exact claims)

| Load | Small | All modules | Floor |
|---|---|---|---|
| 20 kHz, 10 s | 53 / 100 / 141 | 60 / 103 / 107 | 28 / 63 / 120 |
| 80 kHz, 10 s | 121 / 340 / 676 | 147 / 516 / 675 | 46 / 126 / 166 |
| 80 kHz, 9 s, while profiled | 549 / 1,149 / 1,334 | 608 / 1,242 / 1,333 | |
| `hot`: its bystanders | 56 / 116 / 155, and 44 / 84 / 110 alone | | |

Nothing was refused. At 80 kHz the leader's thread was 87% busy: the tree of windows took 24% of it, malloc 16% and the kernel 17%. It sent 34 MB/s. Coarse claims followed from that.

## Separate machines (873dbec; 30 with links, 15 builders and 15 storage nodes, of 4 cores; 4 kHz; not verified)

`mixed` gave 51 / 83 / 403 with 1.15 bytes on the network for each one kept, and `giants` 52 / 78 / 121. In `flood` the longest wait was 3.5 s.

## The full detector again (f72ec56; ten of 160 left out)

Only the data machines were picked, and that was a mistake: two control machines had 34% and 28% of their busy time stolen. The first leader was on one.

| Leader's machine | Load | Refused | Small | All modules | Floor's p99: small (all modules) |
|---|---|---|---|---|---|
| Slow | 20 kHz, 60 s, cold | 0 | 136 / 354 / 662 | 153 / 382 / 656 | 177, 243, 197 (215, 266, 220) |
| Slow | 80 kHz, 30 s | 26%; 58 kHz saved | 1,292 / 2,131 / 2,284 | 1,317 / 2,164 / 2,283 | 169, 739, 349 (184, 790, 385) |
| Sound | 80 kHz, 6 s | 0 | 87 / 271 / 503 | 104 / 405 / 491 | |
| Sound | 20 kHz, 60 s, verified | 0 | 57 / 98 / 170 | 66 / 115 / 161 | 93, 129, 143 (108, 191, 180) |
| Sound | 80 kHz, 30 s, verified | 0 | 168 / 768 / 907 | 189 / 822 / 904 | 230, 384, 435 (301, 429, 457) |
| Sound | `bystanders`, 4 s | 0 | 48 / 105 / 132 | | |
| Sound | `hot`, 6 s, verified | 0 | 75 / 177 / 250; bystanders 55 / 113 / 175 | | |
| Sound | `giants`, 8 s, verified | 0 | 60 / 115 / 403 | 70 / 125 / 392 | |
| Sound | `flood`, 14 s, verified | 780,413 | 426 / 2,164 / 2,264 | 608 / 2,248 / 2,902; giants 3,029 | |
| Slow | A machine destroyed at 20 kHz: the untouched | 0 | 141 / 373 / 888 | | |
| Sound | A second one destroyed: the untouched; verified | 0 | 55 / 104 / 581 | | |
| Sound | 80 kHz, 30 s, cold, `microboone-0`; not verified | 0 | 71 / 158 / 241 | 81 / 166 / 228 | |

"Verified" is 149 or 150 parts of 150, as one slow machine had not finished in the 100 s allowed. The floor's runs last 3 s. The last row is from a new start, without the slowest data machine of the rows above.

- **80 kHz is at the edge of the leader's thread.** In the run that missed, decisions waited 671 ms there at the p99, and no other stage took over 75. In the run that held it was 55 ms.
  The samples make no difference to the leader, so the likely cause is its machine's speed at the time. It was not profiled again. malloc was a sixth of the thread, so a library's allocator is the next thing to try.
- **A slow control machine costs a factor of three,** and nothing moves the leader off it. Standbys could be timed against the leader, and a much quicker one told to take over.
- **450 `verify` processes at once cost two takeovers,** with no run open. Each audits its run's whole log, which lies on the control machines, and probably filled their network.
- **One `verify` of 900 aborted,** with "terminate called without an active exception". That counts as its part not verified. The cause was not found. A guess is the detached thread that looks up a host's name.
- **Idle packets were not measured in a quiet state.** One machine sent 674 a second just after a start, and another 749 while a lost machine's blobs were being repaired. Each had over 1,000 sockets.

## Not measured

40 kHz on this build, a machine destroyed at 80 kHz, 20 kHz from a cold start with a sound leader, and the floor beside `hot`, `giants` and `flood`.

## The summary that the manual had

These are single runs of `full` at 20 kHz on simulated noise, unless stated. Ten slow machines of 160 were left out, and the leader was moved by hand to the one quick control machine.
Waits are p50 / p99 / longest, in ms.

| What | Target | Result | Pluck | Floor's p99 |
|---|---|---|---|---|
| `mixed` for 60 s | No `busy`; p99 150 ms, and 250 on all modules | **Met,** but not from a cold start | No `busy`; 57 / 98 / 170, and p99 115 on all modules | 129, and 180 |
| 80 kHz for 30 s | No `busy`; p99 250 ms | **Missed** in the waits: the leader's thread | No `busy`; 168 / 768 / 907, and p99 822 on all modules | 384, and 429 |
| The same from a cold start, on measured waveforms | | Held, but not verified | No `busy`; 71 / 158 / 241, and p99 166 on all modules | |
| One machine destroyed | No `busy`; others' p99 within 1.5 times, and 2 s at most | **Met** | No `busy`; others 55 / 104 / 581 | |
| `hot` | No `busy`; bystanders within 1.5 times | **Met** | No `busy`; bystanders' p99 113, and 105 alone | |
| `giants` | No `busy`; within 1.5 times | **Met** | No `busy`; p99 115, and 98 without them | |
| `flood` | Accepted triggers wait 4 s at most; normal 2 s after the backlog is saved | **Met** | 3.0 s; 0.7 s | |
| Bytes between hosts, for each byte of the union | 0.5 | **Met** | 0.39, and 0.27 on measured waveforms | |
| The same, where 30 readout nodes, 15 builders and 15 storage nodes each have a machine of 4 cores, at 4 kHz | 1.3; p99 150 ms | **Met,** not verified | 1.15; 51 / 83 / 403 | |
| Packets a second from an idle data machine | 500 | **Not shown** | 674 in the first seconds after a start | |

Three hot modules in one group are more than these machines' network can carry, and some of their triggers are then `busy`.
