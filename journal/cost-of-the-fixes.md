# What the fixes cost

**Nothing was lost, refused or incomplete in any run. The largest costs are in processor time: the simulated links of `wide` take
29% more, and the link process of ten UDP links 22% more. Storage nodes take 15% more on `wide`. The small triggers' median p50
rose by 0.5 ms, and their median p99 by 0.5 to 0.7 ms.** The ranges of those waits do not overlap on `wide`, but do with UDP links.
No profile was taken, so these runs do not say which change costs what.

This is 2fe2898 (before) against 777ddf33 (after, 211 commits later), on a 32-core virtual machine (AMD EPYC) that ran nothing else,
on a shared host, as root, built with `make build`. The two ran in turn, three times each, with no warm-up. The tables are in that order.

## 20 kHz of `mixed` on `wide`

```sh
build/pluck bench --seed 1 --json
```

Each run of 30 s saved all 600,002 triggers, with no refusal and no incomplete record. `verify` checked their values and found
no fault. Waits are p50 / p99 / maximum, in ms.

| Run | 599,430 small triggers | 572 full-detector triggers | Simulated links, CPU-seconds |
|---|---|---|---|
| before 1 | 17.43 / 24.77 / 34.43 | 17.69 / 27.26 / 29.76 | 31.18 |
| after 1 | 18.48 / 25.43 / 35.08 | 19.00 / 25.43 / 28.95 | 45.30 |
| before 2 | 17.96 / 25.03 / 33.42 | 18.61 / 27.00 / 31.25 | 37.42 |
| after 2 | 18.74 / 25.69 / 34.19 | 19.27 / 27.13 / 29.74 | 49.78 |
| before 3 | 17.96 / 25.16 / 35.26 | 18.09 / 26.34 / 34.01 | 36.98 |
| after 3 | 18.48 / 26.08 / 34.58 | 19.00 / 25.95 / 29.31 | 47.74 |
| **median before** | 17.96 / 25.03 / 34.43 | 18.09 / 27.00 / 31.25 | 36.98 |
| **median after** | 18.48 / 25.69 / 34.58 | 19.00 / 25.95 / 29.31 | 47.74 |

The full-detector triggers' median p50 rose by 0.9 ms, and its ranges do not overlap. Those of their p99 do.

The ranges of these roles' CPU-seconds do not overlap, though the trigger nodes' are only 0.01 apart:

| Role | Before: median (range) | After | Change |
|---|---|---|---|
| Simulated links | 36.98 (31.18 to 37.42) | 47.74 (45.30 to 49.78) | +29% |
| Storage nodes | 15.06 (13.39 to 15.57) | 17.29 (16.21 to 17.30) | +15% |
| Trigger nodes | 15.10 (13.80 to 15.64) | 16.39 (15.65 to 16.40) | +9% |

For builders, readout nodes, etcd, the monitor and `pluck bench` itself they overlap.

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
| before 1 | 233.1 | 0 | 11.12 | 17.17 / 23.72 / 29.28 |
| after 1 | 233.9 | 0 | 12.73 | 17.30 / 23.72 / 28.73 |
| before 2 | 231.5 | 0 | 11.59 | 17.69 / 25.16 / 31.21 |
| after 2 | 243.5 | 0 | 13.58 | 17.69 / 27.79 / 45.06 |
| before 3 | 231.3 | 0 | 10.84 | 17.17 / 25.30 / 34.69 |
| after 3 | 234.2 | 0 | 13.73 | 17.82 / 25.69 / 30.26 |
| **median before** | | 0 | 11.12 | 17.17 / 25.16 / 31.21 |
| **median after** | | 0 | 13.58 | 17.69 / 25.69 / 30.26 |

The link process's median is 22% higher, and the ranges do not overlap. In the earlier measurements it was 4 and 6% higher.
The storage nodes went from 4.59 (4.49 to 5.04) to 5.33 (4.88 to 5.60) CPU-seconds, which is 16% more, but their ranges overlap,
as do those of all other roles. Only the sender's default packets were tried: not `--mtu 1500`, `--one-by-one`, faulty links
or a real network card.

## Both parts together

The whole machine's CPU-seconds for a run of both parts, with starting, sending and verifying, were 312.8, 345.0 and 334.9
before, and 344.3, 363.3 and 359.6 after. The median is 7% higher, and the ranges just overlap.

## The earlier measurements

These are the medians of 2fe2898 against 3d86e2f (42 commits later) and against b8e091b (119 later), by the same method. Each pair
ran on another machine of that kind, and 2fe2898's own figures differ between them, so compare within a pair.

| Figure | 2fe2898 | 3d86e2f | 2fe2898 | b8e091b |
|---|---|---|---|---|
| UDP: samples lost | 0 | 0 | 0 | 0 |
| `wide`: small triggers' p50 / p99 / maximum, ms | 17.3 / 24.6 / 31.6 | 17.6 / 24.1 / 30.9 | 17.6 / 24.5 / 32.0 | 18.1 / 25.8 / 35.9 |
| `wide`: full-detector triggers' | 17.6 / 24.2 / 28.1 | 18.1 / 24.2 / 25.0 | 17.7 / 25.6 / 29.5 | 18.4 / 26.5 / 31.4 |
| `wide`: simulated links, CPU-seconds | 35.7 | 45.1 | 34.1 | 47.7 |
| `wide`: storage nodes, CPU-seconds | | | 14.3 | 16.2 |
| `wide`: trigger nodes, CPU-seconds | | | 14.7 | 15.4 |
| `wide`: `pluck bench` itself, CPU-seconds | | | 6.84 | 6.89 |
| UDP: small triggers' p50 / p99 / maximum, ms | 16.4 / 22.9 / 28.2 | 16.3 / 22.9 / 26.8 | 16.4 / 22.9 / 27.0 | 16.9 / 23.6 / 31.3 |
| UDP: link process, CPU-seconds | 10.16 | 10.58 | 10.03 | 10.61 |
| UDP: storage nodes, CPU-seconds | | | 4.03 | 4.67 |
| Both parts: the whole machine's CPU-seconds | 317.2 | 336.8 | 319.2 | 340.2 |
