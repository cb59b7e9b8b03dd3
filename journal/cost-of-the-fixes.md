# What the fixes cost

2fe2898 (before) against b8e091b (after, 119 commits later), on a quiet 32-core virtual machine (AMD EPYC), as root, built
with `make build`. The two ran in turn, three times each, with no warm-up. The tables are in that order.

**Nothing was lost, refused or incomplete in any run. The median p50 rose by 0.5 to 0.7 ms, and the median p99 by 0.7 to 1.3 ms. The
largest cost is that the simulated links of `wide` take 40% more processor time. Storage nodes take 13 to 16% more.** The ranges of
the small triggers' p50 do not overlap, and those of their p99 do. No profile was taken, so these runs do not say which change costs what.

## 20 kHz of `mixed` on `wide`

```sh
build/pluck bench --seed 1 --json
```

Each run of 30 s saved all 600,002 triggers, with no refusal and no incomplete record. `verify` checked their values and found
no fault. Waits are p50 / p99 / maximum, in ms.

| Run | 599,430 small triggers | 572 full-detector triggers | Simulated links, CPU-seconds |
|---|---|---|---|
| before 1 | 17.8 / 30.1 / 55.7 | 18.0 / 33.8 / 44.9 | 34.1 |
| after 1 | 18.1 / 28.4 / 40.5 | 18.2 / 26.3 / 31.4 | 45.6 |
| before 2 | 17.6 / 23.9 / 31.5 | 17.7 / 24.5 / 26.0 | 33.9 |
| after 2 | 18.1 / 25.4 / 35.9 | 18.4 / 27.8 / 32.0 | 47.7 |
| before 3 | 17.4 / 24.5 / 32.0 | 17.7 / 25.6 / 29.5 | 37.0 |
| after 3 | 18.1 / 25.8 / 34.1 | 18.5 / 26.5 / 30.2 | 48.3 |
| **median before** | 17.6 / 24.5 / 32.0 | 17.7 / 25.6 / 29.5 | 34.1 |
| **median after** | 18.1 / 25.8 / 35.9 | 18.4 / 26.5 / 31.4 | 47.7 |

The simulated links went from 1.14 to 1.59 cores, and the ranges do not overlap. Nor do they for these roles, in CPU-seconds:

| Role | Before: median (range) | After | Change |
|---|---|---|---|
| Storage nodes | 14.3 (13.7 to 14.9) | 16.2 (16.1 to 16.9) | +13% |
| Trigger nodes | 14.7 (14.0 to 15.2) | 15.4 (15.4 to 15.9) | +5% |
| `pluck bench` itself | 6.84 (6.65 to 6.84) | 6.89 (6.88 to 7.00) | +1% |

For builders, readout nodes, etcd and the monitor they overlap.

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
| before 1 | 233.6 | 0 | 10.03 | 16.4 / 23.5 / 30.8 |
| after 1 | 233.9 | 0 | 10.88 | 16.9 / 24.4 / 33.5 |
| before 2 | 234.5 | 0 | 9.98 | 16.1 / 22.7 / 27.0 |
| after 2 | 233.3 | 0 | 10.61 | 16.7 / 23.2 / 28.9 |
| before 3 | 232.2 | 0 | 10.62 | 16.6 / 22.9 / 26.0 |
| after 3 | 232.8 | 0 | 10.56 | 16.9 / 23.6 / 31.3 |
| **median before** | | 0 | 10.03 | 16.4 / 22.9 / 27.0 |
| **median after** | | 0 | 10.61 | 16.9 / 23.6 / 31.3 |

The link process's median is 6% higher, but the ranges overlap, so three runs do not show a cost. The storage nodes went from
4.03 to 4.67 CPU-seconds, which is 16% more, and their ranges do not overlap. Only the sender's default
packets were tried: not `--mtu 1500`, `--one-by-one`, faulty links or a real network card.

## Both parts together

The whole machine's CPU-seconds for a run of both parts, with starting, sending and verifying, were 326.4, 312.5 and 319.2
before, and 340.2, 339.8 and 343.4 after. The median is 7% higher.

## The earlier measurement

These are the medians of 2fe2898 against 3d86e2f, 42 commits later, by the same method on another machine of that kind.

| Figure | 2fe2898 | 3d86e2f |
|---|---|---|
| `wide`: small triggers' p50 / p99 / maximum, ms | 17.3 / 24.6 / 31.6 | 17.6 / 24.1 / 30.9 |
| `wide`: full-detector triggers' | 17.6 / 24.2 / 28.1 | 18.1 / 24.2 / 25.0 |
| `wide`: simulated links, CPU-seconds | 35.7 | 45.1 |
| UDP: small triggers' p50 / p99 / maximum, ms | 16.4 / 22.9 / 28.2 | 16.3 / 22.9 / 26.8 |
| UDP: link process, CPU-seconds | 10.16 | 10.58 |
| UDP: samples lost | 0 | 0 |
| Both parts: the whole machine's CPU-seconds | 317.2 | 336.8 |
