# The cost of a third copy

The log gained a third copy, and the leader's work was cut into bounded steps. Did the main job survive that?

Each build ran `pluck bench --rate 450000 --seconds 30` (`mixed` on `wide`), in turn with 88ce916, on a 32-core AMD EPYC
virtual machine that ran nothing else, though its host had other tenants. The runs are listed in order. Every sample was
verified with no fault, and no record was incomplete. Waits are p50 / p99 / maximum in ms, of small triggers. "Leader" is
the busiest trigger node, and "starved" is the time that the machine waited for its host's processors.

## First machine

Each run followed one of `pluck bench --rate 20000 --seconds 8`.

| Build | p99 at 20 kHz | Wait at 450 kHz | Held | Stored, GB | Leader, cores | Links, cores | Starved, s |
|---|---|---|---|---|---|---|---|
| 88ce916 | 15.4 | 17 / 27 / 54 | yes | 13.2 | 1.27 | 0.98 | 1 |
| 81408e1 | 15.9 | 20 / 417 / 501 | **no** | 14.2 | 1.37 | 1.10 | 2 |
| 88ce916 | 14.7 | 17 / 25 / 42 | yes | 13.2 | 1.22 | 0.96 | 16 |
| 81408e1 | 54.3 | 30 / 1,997 / 2,226 | **no:** 0.8% refused | 14.1 | 1.40 | 1.23 | 262 |
| 88ce916 | 18.2 | 22 / 2,450 / 2,593 | **no:** 0.9% refused | 13.0 | 1.34 | 1.12 | 12 |
| 81408e1 | 15.7 | 24 / 110 / 163 | yes | 14.2 | 1.46 | 1.21 | 156 |

The leader seemed to take a tenth more, but so did the simulated links, whose work is the same. Each failure was a stall
in the last 2 to 5 s, with storage nodes at 81 to 130 MB against 19 to 30. That looks like the
[disk that slows after 11 to 16 GB](final-figures.md), but it was not traced.

## Second machine

These ran under `bench/disk-trace /var/tmp`. The disk kept up: a write took at most 0.4 ms on average in each second of load.

| Build | Wait at 450 kHz | Held | Stored, GB | Leader, cores | Links, cores | Starved, s |
|---|---|---|---|---|---|---|
| 88ce916 | 20 / 35 / 85 | yes | 13.2 | 1.38 | 1.14 | 1 |
| 396b0ec | 19 / 39 / 79 | yes | 14.2 | 1.40 | 1.18 | 1 |
| 88ce916 | 18 / 29 / 55 | yes | 13.2 | 1.35 | 1.11 | 1 |
| 396b0ec | 19 / 44 / 152 | yes | 14.2 | 1.35 | 1.10 | 1 |
| 88ce916 | 18 / 28 / 52 | yes | 13.2 | 1.31 | 1.05 | 0 |
| 396b0ec | 19 / 30 / 55 | yes | 14.3 | 1.36 | 1.07 | 0 |

## What it costs

450 kHz holds where the disk keeps up, and the leader takes the same time to within the noise. In all, the new builds held
in 4 runs of 6 and 88ce916 in 5.

The disks take 8% more: 78 bytes a record at 450 kHz, and 110 at 20 kHz. So a disk that limits the rate does so that much
sooner, and the best figures of 88ce916 should not be assumed for this build.

## With the new data path

The same command on a third such machine, without the trace of the disk. 6aa995c plans by group and makes parts by host. No run had a
refusal, an incomplete record or a fault in its samples.

| Build | Wait at 450 kHz | Held | Stored, GB | Leader, cores | Builders, cores | Storage, cores | Starved, s |
|---|---|---|---|---|---|---|---|
| 88ce916 | 19 / 31 / 74 | yes | 13.2 | 1.33 | 0.91 | 0.89 | 1 |
| 6aa995c | 19 / 451 / 570 | **no** | 14.2 | 1.38 | 0.91 | 0.92 | 1 |
| 88ce916 | 19 / 28 / 62 | yes | 13.1 | 1.32 | 0.92 | 0.86 | 1 |
| 6aa995c | 19 / 32 / 62 | yes | 14.2 | 1.36 | 0.90 | 0.90 | 4 |
| 88ce916 | 18 / 35 / 66 | yes | 13.1 | 1.29 | 0.91 | 0.87 | 4 |
| 6aa995c | 19 / 31 / 64 | yes | 14.2 | 1.35 | 0.93 | 0.96 | 1 |

The new path held in 2 runs of 3, and stores no more than the builds above. Its leader takes about 3% more than 88ce916's.

The failed run waited for storage. Its `store` stage had a p99 of 109 ms against 6 in the other two, its longest commit took 430 ms, and its
storage nodes grew to 84 MB against 20 and 27. Its `queue` and `fetch` stages had their usual p99 of 5 ms. 81408e1 failed in the same way on the first machine,
before the new path, and also in the second run on a fresh disk. So the disk is the likely cause, but that is not proven.
