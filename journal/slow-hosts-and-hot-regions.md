# Slow hosts, hot regions and floods

## The problem

On 30 real machines at 16 kHz, one host whose parts took 318 ms raised the p99 of all triggers from 244 to 1,191 ms. On 150, `hot` had
27% of its hot triggers refused and doubled the bystanders' p99, and in `flood` accepted triggers waited 4.3 s. Builders on machines of
their own had never run at a round trip of 3 ms.

## The model

Every figure below is one run of `bench-waits` with seed 1, and none is from real machines. It runs the real leader and builders in
simulated time. Ports are first in, first out at 300 MB/s, a round trip is 3.6 ms, a thread compresses 800 MB/s, and syncs are gathered for 10 ms.
Each process has a core of its own and stalls now and then. The leader costs nothing. With the 5 ms tick, `mixed` at 4 kHz on 30 hosts gave 40 / 64 ms where real
machines had 43 / 66. At 16 kHz it gave 47 / 69 against 58 / 244, so it lacks most of the real tail.

## A slow host

Every batch needs every host of its group, and a host must send its compressed samples once whoever makes the pack. Hedges made it
send them twice: with a slow disk it sent 159 MB/s in place of 80. They were also slow. The cap of a builder that seldom pulls is 128 KiB,
half of that goes to one source, and replies of 40 ms keep it there.

The waits are p50 / p90 / p99 in ms. The host turns slow after the first of 10 s, so the p99 is mostly the onset and the relapse after the first spell.
Most triggers touch its group here, and about a fifth would on 150 hosts.

| One host has | Hosts, and the rate on 150 | Before | After |
|---|---|---|---|
| A disk of 20 MB/s | 20, 80 kHz | 80 / 203 / 291 | 68 / 79 / 176 |
| A port of 120 MB/s for both ways | 20, 80 kHz | 114 / 220 / 252 | 70 / 86 / 179 |
| A third of the speed | 20, 80 kHz | 106 / 379 / 738 | 81 / 162 / 226 |
| A third of its time stolen, two thirds of the speed, syncs of 30 ms | 20, 80 kHz | 95 / 130 / 166 | 77 / 113 / 141 |
| A disk of 20 MB/s | 30, 20 kHz | 66 / 116 / 136 | 51 / 60 / 108 |
| A port of 35 MB/s for both ways | 30, 20 kHz | 69 / 145 / 187 | 52 / 64 / 119 |
| A tenth of the speed | 30, 20 kHz | 71 / 103 / 137 | 54 / 65 / 98 |
| Nothing wrong | 30, 20 kHz | 53 / 62 / 76 | 51 / 59 / 71 |
| Nothing wrong | 30, 80 kHz | 76 / 87 / 101 | 67 / 77 / 90 |

The network carried at most 0.42 bytes for each one kept. The gain with nothing wrong comes from sending a batch's other parts before
compressing one's own: `relay` fell from 20 to 12 ms.

**The leader decides who is slow.** A builder sees a tenth of its group's batches, so it would have to judge from one sample. On paper, one stray
late part in a hundred would then have moved a sixth of all parts. The slow host itself cannot see its own port's delay.
The standard is the other parts of the same batch, which replaced a moving average, a budget and a limit on owed bytes.

Three first attempts were worse than no relief, in an earlier form of the model whose stalls were longer:

| Attempt | Case | p99, against that before | Cure |
|---|---|---|---|
| Pulls within the cap | A tenth of the speed | 3,271 against 367 | A part that is taken over has one source, and skips the cap |
| All of its parts pulled | The same | 1,619 | Its readout thread was the limit, so its builder gets parts while pulls are late |
| Hedges after 40 ms | A port of 100 MB/s | 278 against 213 | They wait 100 ms, by when relief has often begun |

The last two cures were not measured apart from each other or from that change of the model. Relief cannot help a host that cannot compress and send its samples at all.

## Hot regions

A hot module costs each of its ten hosts 200 MB/s of compressing and 80 MB/s of port. So a group can carry two, three take 80% of a port, and
four do not fit. Five hot modules among 15 groups put two or more in one group 53% of the time, and three or more about 4%. The floor's `hot` has only
as many hot modules as there are groups, which is three on 30 machines against our five.

The hosts were not the limit. Two windows were: the leader let a group have 240 MiB of bulk jobs out, which is 60 ms of two hot modules, and
a builder let 4 MiB of bulk copies be unacknowledged, which is 26 ms. Bulk parts now wait at the builder, behind normal ones, so the first could grow.
The second now adds the bytes that are past the port.

| 30 hosts; p99 in ms | Hot, before | After | Bystanders, before | After | Alone |
|---|---|---|---|---|---|
| `hot` at 4 kHz, 7.3 GB/s | 1,602 | 131 | 115 | 92 | 70 |
| … with syncs of 25 ms | 32% `busy` | 226 | 165 | 161 | 147 |
| 20 kHz, three modules in a group, faster processors | 22% `busy` | 10% `busy` | 94 | 98 | |
| … with ports of 200 MB/s | 38% `busy` | 29% `busy` | 113 | 107 | |

No bystander was refused. A wider window alone took the last two bystanders' figures to 130 and 182: gathered syncs acknowledge in bursts, and
the packs that followed queued at the port. Pacing them took that back. With 4 MiB queued in place of 2, three modules in a group were carried for
4 s with a p99 of 196 ms, but a small pack behind a full port then waits over 30 ms in `placement_test.cpp`, so that lost. With 2 MiB it waits under 20.
A window that follows the small packs' delay might get both, and was not built.

## Floods

The longest wait in seconds, for `flood` at 8 kHz on 20 hosts with `max_wait_s = 2`, before bulk packs were paced:

| Hosts | Before | After |
|---|---|---|
| As above | 2.6 | 2.1 |
| Ports of 100 MB/s | 2.9 | 2.6 |
| A third of the speed | 7.6 | 2.6 |

Admission is unchanged. A builder that is short of processor time used to compress everything that it had read before it answered anybody, and 0.44 bytes
crossed the network for each one kept, so some parts were made twice. The real 4.3 s came with a leader at its limit, which this model does not have.

## Machines of their own

At the load of 20 kHz the network carried 1.21 bytes for each one kept, without packet headers. The p99 was 83 ms with 30 builders for 30 readout hosts,
and 116 with 10. But with three segments in a thousand out of order the cap fell to 128 KiB and stayed, and 18% and 68% were refused. That cap fits any queue, so losses that
go on there are now taken for the path's own. Nothing is refused then, and the p99 of the first 8 s is 117 ms with 30 builders. With 10 it is
1.3 s, since each builder first halves its way down, once in its life.

`src/builder` did not shrink: the queue of parts and the rules above are longer than what they replaced.
