# What the fixes cost

**Nothing was lost, refused or incomplete in any run. The simulated links of `wide` take 41% more processor time, and the link
process of ten UDP links 35% more. Storage nodes take 13% more on `wide`, and 25% more with UDP links. The small triggers' median p99
rose by 2.4 ms on `wide` and by 3.0 ms with UDP links.** None of these ranges overlap. Their median p50 rose by 0.7 and 1.1 ms.
No profile was taken, so these runs do not say which change costs what.

This is 2fe2898 (before) against df518750 (after, 292 commits later), on a 32-core virtual machine (AMD EPYC) that ran nothing else,
on a shared host, as root, built with `make build`. The two ran in turn, three times each, with no warm-up. The tables are in that order.

## 20 kHz of `mixed` on `wide`

```sh
build/pluck bench --seed 1 --json
```

Each run of 30 s saved all 600,002 triggers, with no refusal and no incomplete record. `verify` checked their values and found
no fault. Waits are p50 / p99 / maximum, in ms.

| Run | 599,430 small triggers | 572 full-detector triggers | Simulated links, CPU-seconds |
|---|---|---|---|
| before 1 | 17.56 / 25.17 / 35.96 | 17.69 / 25.95 / 31.83 | 31.92 |
| after 1 | 18.35 / 27.79 / 43.95 | 19.01 / 30.15 / 36.77 | 46.79 |
| before 2 | 17.96 / 24.51 / 30.79 | 18.22 / 24.51 / 29.75 | 34.81 |
| after 2 | 18.61 / 25.56 / 33.96 | 19.01 / 25.56 / 29.80 | 48.95 |
| before 3 | 17.96 / 25.43 / 32.62 | 18.35 / 25.17 / 30.77 | 38.59 |
| after 3 | 18.74 / 27.53 / 41.46 | 19.40 / 28.05 / 39.27 | 53.72 |
| **median before** | 17.96 / 25.17 / 32.62 | 18.22 / 25.17 / 30.77 | 34.81 |
| **median after** | 18.61 / 27.53 / 41.46 | 19.01 / 28.05 / 36.77 | 48.95 |

The ranges of the small triggers' p50 and p99 do not overlap, though those of the p99 are only 0.13 ms apart. The full-detector
triggers' median p50 rose by 0.8 ms, and its ranges do not overlap. Those of their p99 do, as do those of both maxima.

The ranges of these roles' CPU-seconds do not overlap:

| Role | Before: median (range) | After | Change |
|---|---|---|---|
| Simulated links | 34.81 (31.92 to 38.59) | 48.95 (46.79 to 53.72) | +41% |
| Storage nodes | 14.90 (13.97 to 15.52) | 16.83 (16.58 to 17.63) | +13% |
| Trigger nodes | 15.26 (14.44 to 15.50) | 16.61 (16.19 to 16.64) | +9% |

For builders, readout nodes, etcd, the monitor and `pluck bench` itself they overlap.

The same three pairs of runs were repeated at ba22739c, after the fixes of bugs 348 to 357. Nothing was refused or incomplete, and `verify` found no fault.
The small triggers' p99 was 24.9, 24.4 and 25.4 ms before, and 26.7, 27.1 and 27.5 ms after. The whole machine's median CPU time rose from 239 to 274 s.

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
| before 1 | 235.5 | 0 | 10.48 | 16.65 / 23.33 / 28.98 |
| after 1 | 233.0 | 0 | 14.61 | 17.96 / 28.70 / 45.49 |
| before 2 | 233.2 | 0 | 11.45 | 17.43 / 23.72 / 29.14 |
| after 2 | 232.8 | 0 | 14.97 | 18.09 / 26.48 / 36.65 |
| before 3 | 229.9 | 0 | 10.86 | 16.91 / 23.46 / 27.80 |
| after 3 | 231.4 | 0 | 13.85 | 17.43 / 25.03 / 47.14 |
| **median before** | | 0 | 10.86 | 16.91 / 23.46 / 28.98 |
| **median after** | | 0 | 14.61 | 17.96 / 26.48 / 45.49 |

The ranges of the p50 touch. Those of the p99 and of the maximum do not overlap, and the median maximum rose by 16.5 ms.

The link process's median is 35% higher, and the ranges do not overlap. In the earlier measurements it was 4, 6 and 22% higher.
The storage nodes went from 4.41 (4.17 to 4.65) to 5.53 (5.14 to 5.73) CPU-seconds, which is 25% more. The ranges of all other
roles overlap. Only the sender's default packets were tried: not `--mtu 1500`, `--one-by-one`, faulty links or a real network card.

## Both parts together

The whole machine's CPU-seconds for a run of both parts, with starting, sending and verifying, were 315.6, 330.7 and 340.4
before, and 361.2, 365.2 and 370.0 after. The median is 10% higher, and the ranges do not overlap.

## The earlier measurements

These are the medians of 2fe2898 against 3d86e2f (42 commits later), b8e091b (119 later) and 777ddf33 (211 later), by the same method.
Each pair ran on another machine of that kind, and 2fe2898's own figures differ between them, so compare within a pair.

| Figure | 2fe2898 | 3d86e2f | 2fe2898 | b8e091b | 2fe2898 | 777ddf33 |
|---|---|---|---|---|---|---|
| UDP: samples lost | 0 | 0 | 0 | 0 | 0 | 0 |
| `wide`: small triggers' p50 / p99 / maximum, ms | 17.3 / 24.6 / 31.6 | 17.6 / 24.1 / 30.9 | 17.6 / 24.5 / 32.0 | 18.1 / 25.8 / 35.9 | 18.0 / 25.0 / 34.4 | 18.5 / 25.7 / 34.6 |
| `wide`: full-detector triggers' | 17.6 / 24.2 / 28.1 | 18.1 / 24.2 / 25.0 | 17.7 / 25.6 / 29.5 | 18.4 / 26.5 / 31.4 | 18.1 / 27.0 / 31.3 | 19.0 / 26.0 / 29.3 |
| `wide`: simulated links, CPU-seconds | 35.7 | 45.1 | 34.1 | 47.7 | 37.0 | 47.7 |
| `wide`: storage nodes, CPU-seconds | | | 14.3 | 16.2 | 15.1 | 17.3 |
| `wide`: trigger nodes, CPU-seconds | | | 14.7 | 15.4 | 15.1 | 16.4 |
| `wide`: `pluck bench` itself, CPU-seconds | | | 6.84 | 6.89 | | |
| UDP: small triggers' p50 / p99 / maximum, ms | 16.4 / 22.9 / 28.2 | 16.3 / 22.9 / 26.8 | 16.4 / 22.9 / 27.0 | 16.9 / 23.6 / 31.3 | 17.2 / 25.2 / 31.2 | 17.7 / 25.7 / 30.3 |
| UDP: link process, CPU-seconds | 10.16 | 10.58 | 10.03 | 10.61 | 11.12 | 13.58 |
| UDP: storage nodes, CPU-seconds | | | 4.03 | 4.67 | 4.59 | 5.33 |
| Both parts: the whole machine's CPU-seconds | 317.2 | 336.8 | 319.2 | 340.2 | 334.9 | 359.6 |
