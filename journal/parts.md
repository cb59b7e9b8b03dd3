# Parts by host, and a cap in place of the credit

## The problem

On 150 machines a job made about 70 requests of 16 kB to as many hosts, took about 135 ms, and 1.8 bytes crossed the network for each one
kept. Each idle machine had 1,211 connections. A bare model of that pattern was as slow. When each host's builder pulled its own
links, the model had a p99 of 81 to 93 ms at 20 kHz, against 128 to 168 ms for one builder that pulls a whole group.

## Where a part is made

A readout host with a builder is a site, and all other readout hosts are one site together. A part for each of those too was
rejected on paper: their samples cross the network whoever pulls them, so it would only add messages and small packs.

The report names deferred links, not modules. On a striped detector one dead host has a link of every module of its group, so
modules would have thrown away the nine good parts.

A builder used to ask the readout node before each copy from the rings. The fetch's claim protects nothing once the copy is whole,
since no trigger is accepted on its strength. So the builder copies first and asks only if something is missing: no message, where
there were two for each 256 KiB.

## Slow and dead builders

A deadline alone cannot tell a dead builder from a backlog. So a builder that owes a part is asked whether it lives, and only silence
closes its connection. Slowness earns a second attempt for a tenth of the parts. Two things went wrong:

- A retry is a batch of one part, and had no deadline. With the budget spent, it waited for ever for a builder that answered
  questions and never delivered. A scenario of the simulator found it.
- In a flood on 30 machines each readout node sent 160 MB to other hosts, and 5% of the samples were fetched twice: hedges and
  deadlines fired just when every host was behind. Now a builder with a backlog does not hedge, and bulk parts wait 5 s. That change has
  not been measured.

## Compressed pulls

The readout node compresses, with the codec's usual check and its fall back to raw bytes. The builder expands each piece and compares the
checksum, so a remote piece is expanded twice. Without the node's check, a fault in the codec would make the piece fail for ever.

Bytes into the switch's ports for each byte of the union, with readout nodes, four builders and three storage nodes on hosts of their own
in network namespaces. The load is `mixed` on `wide` at 20 kHz for 4 s, one run each. Its pieces are tiny, so headers and the log weigh far more than on `full`.

| | Builders | Storage | All hosts |
|---|---|---|---|
| Raw pulls | 1.07 | 1.03 | 2.36 |
| Compressed pulls | 0.49 | 1.09 | 1.82 |

Three of the congestion tests no longer overloaded their ports, so those are now 2.5 times slower.

## The cap

No fixed figure serves both a shallow queue and a long path. These are from the model in `cap_test.cpp`, with samples that do not
shrink and a queue of 256 kB. It sends a lost reply again after each round trip, so it overstates the losses of a cap that is too large.

| Cap | Lost at 25 MB/s and 0.1 ms | MB/s of 300 at 4 to 6 ms, with a deep queue | Lost at 25 MB/s and 3 to 13 ms |
|---|---|---|---|
| 128 KiB | 0 | 26 | 0 |
| 256 KiB | 55% | 51 | 0 |
| 1 MiB | 97% | 203 | 89% |
| 4 MiB | 99% | 300 | 98% |
| **Fitted** | 0 | 300 | 0.03% |

A builder of `full` needs 53 MB/s at 20 kHz. So the least that serves is a window like TCP's, on long paths only. Starting it at 4 MiB and only
halving on loss was tried first, and lost up to 13 replies for each 100 delivered. The kernel's least round trip tells the paths apart, so the
probes, the pacing and the measured bandwidth are gone. The price is that a builder never notices a short path becoming long until it restarts,
and that the first loss on a long path costs a burst.

`bench/incast.py --seconds 8 --readouts 30 --rate 10000` on a machine with a load average of 55 to 85 dropped 0.000% and refused
nothing. Large triggers multiplied small ones' p99 by 1.34 in both rounds.

### Short paths

The `tcp` case of `bench/cpu-per-byte.py` moved 0.5 GB/s, for two reasons. A connection within one machine has no TCP counters, so the cap
never heard of its replies. And three eighths of 128 KiB is one request, so bulk work waited for each reply before it asked again, however
fast the port. Now the cap grows without a network, and bulk work may fill the least cap while replies take under 1 ms. These are single
verified runs of 3 s on a shared machine:

| Build | GB/s | GB for each CPU-second |
|---|---|---|
| 88ce916 | 0.95 | 0.21 |
| Now, changed to take loopback for a path of 50 µs | 1.27 | 0.20 |
| **Now** | 2.28 | 0.44 |

On a short real path the cap still does not grow. It would find a shallow queue only by overflowing it, and sources that stall answer
together. No real short path was measured.

`bench/incast.py --seconds 6 --rounds 4 --readouts 30` ran before and after at the same time, at a load average of 50 to 70. Both dropped 0.000%.
The ratios were 0.58, 0.70, 0.88 and 1.43 before, and 0.68, 0.79, 0.70 and 1.62 after. With 150 readout nodes they were 2.15, 1.18 and 0.48 after.
So the noise was larger than the effect, and the ratio has yet to be measured on a quiet machine.

## One machine

`mixed` on `wide` at 100 kHz for 6 s, built with `-O1`, on the same busy machine. The builders used 2.9 and 3.0 CPU-seconds before, and
3.2 and 4.4 after. In the last run waits were less than half as long, and so jobs probably smaller. A profile showed no new function among the
costly ones. Median waits ran from 42 to 65 ms before and from 21 to 1,044 ms after, so this neither shows a loss nor rules one out.

## Connections

A builder that has never tried a readout node cannot say that it is out, and a new leader believes an outage only if all builders have
seen it. Believing those that have tried was rejected: one builder with an old cut would condemn a node that has only just failed. So the
trigger nodes pass each builder's list on to all. A staggered start would then leave every builder connected to every node, which
is why idle connections are closed.
