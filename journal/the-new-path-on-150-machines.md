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

## Not measured

Separate builder and storage machines, measured waveforms, a machine destroyed at 80 kHz, and faults on real machines with the
recorded check of the promises. That check ran on real machines before the new path, and on one machine after it.
