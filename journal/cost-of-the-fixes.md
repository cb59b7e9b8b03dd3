# What the fixes cost

2fe2898 (before) against 3d86e2f (after, 42 commits later), on a quiet 32-core virtual machine (AMD EPYC), as root, built
with `make build`. The two ran in turn, three times each, with no warm-up. The tables are in that order.

**Nothing was lost, refused or incomplete in any run, and the median p50 and p99 moved by about 0.5 ms at most. The one clear
cost is that the simulated links of `wide` take 26% more processor time.** One profile of each, of later code and on a busy machine, puts it in the work for
each write: `LinkClock`, the look at the hold areas before a slot is reused, and `write_in_frame`, which has that look. `wide` makes very many short writes.

## 20 kHz of `mixed` on `wide`

```sh
build/pluck bench --seed 1 --json
```

Each run of 30 s saved all 600,002 triggers, with no refusal and no incomplete record. `verify` checked their values and found
no fault. Waits are p50 / p99 / maximum, in ms.

| Run | 599,430 small triggers | 572 full-detector triggers | Simulated links, CPU-seconds |
|---|---|---|---|
| before 1 | 16.9 / 25.2 / 40.0 | 17.2 / 24.4 / 35.3 | 31.5 |
| after 1 | 17.6 / 24.1 / 30.1 | 18.1 / 23.9 / 25.0 | 43.1 |
| before 2 | 17.4 / 24.6 / 30.9 | 17.8 / 24.2 / 28.1 | 37.5 |
| after 2 | 17.8 / 24.1 / 30.9 | 18.2 / 24.2 / 24.8 | 47.8 |
| before 3 | 17.3 / 24.0 / 31.6 | 17.6 / 24.0 / 26.8 | 35.7 |
| after 3 | 17.3 / 24.1 / 31.6 | 17.8 / 25.3 / 27.5 | 45.1 |
| **median before** | 17.3 / 24.6 / 31.6 | 17.6 / 24.2 / 28.1 | 35.7 |
| **median after** | 17.6 / 24.1 / 30.9 | 18.1 / 24.2 / 25.0 | 45.1 |

The simulated links went from 1.19 to 1.50 cores, and the ranges do not overlap. For every other role they do.

## Ten UDP links of 200 MB/s, on loopback

```toml
[detector]
modules = 10
links_per_module = 1
channels = 64
sample_period_ns = 640
buffer_s = 2
[cluster]
readouts = 1
base_port = 19400
[links]
source = "udp"
```

```sh
sysctl -w net.core.rmem_max=67108864
build/pluck -c p.toml up -d
build/pluck -c p.toml send-links --seconds 60 &
sleep 3
build/pluck bench -c p.toml --rate 500 --seconds 10 --seed 1 --json
curl -H "Authorization: Bearer $(build/pluck -c p.toml monitor --token)" http://127.0.0.1:19401/metrics
kill $!; build/pluck -c p.toml down
```

Each run saved all 5,120 triggers, with no refusal and no incomplete record. `verify` found no fault in copies and checksums;
it does not check the values of UDP links. Of the 12 `pluck_readout_link_` metrics, all but the samples written were 0 at the
end: no sample lost, and no packet dropped. Samples count from the sender's start, and CPU time over the 10 s of triggers.

| Run | Samples written, millions | Lost | Link process, CPU-seconds | Small triggers' p50 / p99 / maximum, ms |
|---|---|---|---|---|
| before 1 | 251.3 | 0 | 10.16 | 16.5 / 23.1 / 31.3 |
| after 1 | 249.2 | 0 | 11.26 | 17.0 / 23.7 / 28.7 |
| before 2 | 249.5 | 0 | 9.92 | 16.1 / 22.4 / 26.3 |
| after 2 | 248.2 | 0 | 10.58 | 16.3 / 22.9 / 25.4 |
| before 3 | 248.3 | 0 | 10.30 | 16.4 / 22.9 / 28.2 |
| after 3 | 249.5 | 0 | 10.03 | 16.1 / 22.5 / 26.8 |
| **median before** | | 0 | 10.16 | 16.4 / 22.9 / 28.2 |
| **median after** | | 0 | 10.58 | 16.3 / 22.9 / 26.8 |

The link process's median is 4% higher, but the ranges overlap, so three runs do not show a cost. Only the sender's default
packets were tried: not `--mtu 1500`, `--one-by-one`, faulty links or a real network card.

## Both parts together

The whole machine's CPU-seconds for a run of both parts, with starting, sending and verifying, were 313.6, 329.4 and 317.2
before, and 343.8, 336.8 and 329.9 after. The median is 6% higher.
