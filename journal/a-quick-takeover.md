# A quick takeover

## The problem

A killed leader stopped all triggers for 0.75 to 1.4 s, of which 0.6 were the standbys' patience. The aim was 0.4 s. That patience cannot simply shrink, since shared machines halt for hundreds of milliseconds,
and each false takeover costs a wait of its own.

## Options

| Sign | Why or why not |
|---|---|
| Less silence | Not built. It deposes every leader on a sick machine. |
| A closed connection | Not enough. A dialler closes by itself after 2.5 s without an answer, and after a change of packet size. |
| The supervisor's word | Not built. It needs a message, and fails when the supervisor dies too. |
| **A closed connection, a refused dial and a missed swap** | Chosen. A slow, frozen or lost host refuses nothing. |

The dial is a knock of its own. A connection's usual redial comes only after 50 ms, and does not tell a refusal from silence. A process that ends closes its sockets one by one, so the knock is repeated for 0.1 s.

A missed swap is four times the leader's recent interval, from 30 to 150 ms. Meanwhile the standby reads etcd every 3 ms, connects to the readout nodes and builders, and keeps clients waiting in place of turning them away.
Clients that have just lost their leader ask again after 5 ms, and no longer after 40.

A firewall that rejects gives the first two signs. They lapse after three more swaps, count once in an epoch, and mean nothing to a node for 10 s after it was deposed. In the simulator every cut is such a firewall.

There is no haste without an open run, or once the log's end is announced. While a cluster goes down, an opening page that no second page follows would hide the clean end.

## Figures

Three runs each, in turn, on a 32-core AMD EPYC that ran nothing else: 600 modules with few bytes on 30 loopback hosts, and four clients. These are the longest waits, in ms. Nothing was refused or incomplete.

| | 972fa891 | Now |
|---|---|---|
| The leader is killed at 250 kHz | 781, 746, 806 | 205, 167, 262 |
| A hand-over at 250 kHz | 122, 100, 116 | 124, 108, 147 |
| A hand-over at 20 kHz | 124, 96, 107 | 114, 99, 113 |

From the refusal to the claim took 12, 3 and 55 ms, and from there to serving 17 to 24. In the simulator, where an exit and a step take no time, the longest wait is 71 to 79 ms.

The guess was that a hand-over needed work too, since 360 ms had been seen on 16 cores. With ten cores for the control hosts it met its 150 ms already, and was left alone.
A host that is lost gives no sign, and costs what it did. False takeovers were not counted on many machines.

## What else stood in the way at high rates

- **A standby decoded every page on its one thread.** Workers now decode up to 16 pages at once into the batches that porters make, and the thread only files the keys and triggers. Holes keep their place in that queue.
  The gain was not measured.
- **Keys aged by a fixed budget** of 65,536 every 40 ms, which is 1.6 MHz. The budget now grows by the keys that were added since the last time.
- **A million unsaved triggers** are a second at 1 MHz. The bound is now a quarter of the host's free memory at 2 KiB each, from one to eight million. The 2 KiB is the manual's old allowance, not a new measurement.
  A new leader still takes up all of them before it judges a decision, so a larger backlog makes a longer takeover.
- **A takeover of over 2 s forgot how long a dead host had been silent,** and the whole wait began again. The earlier leader had counted only times in which it could commit, so its count now stands. The new leader still listens for 3 s first.
