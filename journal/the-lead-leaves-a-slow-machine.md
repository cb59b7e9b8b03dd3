# The lead leaves a slow machine

## The problem

Only silence moved the lead. At 100 kHz into 12 data hosts, a leader with 30% of a core refused over half of all triggers and stayed. A stuttering etcd member on its
host, or two slow control disks, gave a p99 of 365 to 500 ms for as long as they lasted. Lost packets were counted, but only outgoing ones ([101](bugs/101-lossy-leader.md)).

All figures below are single runs on one machine of 32 cores, with hosts in network namespaces, at a load of 30 to 80 from other work. None is a median of five.

## The hand-over

| Option | Verdict |
|---|---|
| Stop the intake, drain, and then hand over | Not built. New decisions would wait for the drain, which on a slow leader takes seconds. |
| Stop the intake, and commit one last page | Not built. It saves redoing 15 ms of decisions, and makes the gap as much longer. |
| Go on working, and name the successor in the next swap | Built. It is a takeover without the wait, so `takeover.pml`, in which any node may claim at any time, covers it unchanged. |
| A message that tells clients where to go | Not needed. They ask all three nodes as soon as their session closes. The successor holds their Hellos until it serves, which also works for released clients. |

With three hand-overs at 50 kHz nothing was refused, the run verified, and the longest wait was 79 ms. The seconds with one had a p99 of 59 to 64 ms, and most others 33 to 54.
The new leader served 14 to 20 ms after the old one had stopped. That was before the leader had shards.

## Telling that a machine is slow

The kernel's count of waiting for a core misses a freeze. So each thread adds up the time in which it has work or an overdue step, and takes its processor time away.

| Try | Result |
|---|---|
| Compare with an idle standby | Not built. A standby under the same quota never meets it, so the lead would go round. |
| The standby spins for 0.8 s, and must get 1.5 times the leader's share | A leader with 30% of a core left within 2 s, and nothing was refused. With that quota on all three it moved too: 21% against 31%, since the leader's other threads share it. |
| It must also lose a third less | With the quota on all three it stayed. But with shards and no fault, at a load of 64 to 79, it moved twice in each of 4 runs. The leader lost 54 to 62%, and the standby 6 to 18%. |
| Half of the audition naps for 1 ms at a time. The standby must get 1.5 times the cores of all the leader's threads, and 2.25 times the share if the kernel is the same. | No needless move in 4 runs, at a load of 44 to 59. The three changes were not measured apart. |

The wrong guess was that a spinning thread fares worse on a crowded machine than a leader. It fares better.

With the leader frozen for 70 ms in 100, at 100 kHz, the seconds' p99 were 1334, 1070, 501, 68, 94, 65 and so on, with no refusal. Under the quota they were 679, 684, 247, 73, 157, 83.
Both were before the shards. Later runs under the quota handed over as soon, but the machine was then too crowded for any leader to keep up.

A processor that is slow without losing time, as when it is hot, still looks like an overload. Timing a fixed piece of work on each node would show it.

## The network

The trigger nodes probe each other, and two slow paths are the fault of the node where they meet. That needs no other witness, and sees loss in either direction and delay alike.
Eight connections to each keep the news flowing while some back off. Probes at 20 ms broke the bound on the leader's messages in the simulator, so they go every 60 ms until one is late.

The longest wait, with 20% lost both ways on a host that has the leader, etcd's leader, a builder and a storage node:

| | Load | Trials | Over 2 s | Longest |
|---|---|---|---|---|
| The same hand-over as on request | 40 to 85 | 11 | 0 | 1.9 s |
| The same, with shards and the choices below | 65 to 80 | 30 | 9 | 8.0 s |
| The offer alone lets the standby take over | 45 to 60 | 30 | 3 | 2.5 s |
| More probes count, and the old leader resigns on the successor's word | 150 to 190 | 30 | 2 | 3.5 s |

The cause of the 8 s was not found: five offers led to no naming. With 20% of incoming packets lost, the lead moved in 11 of 11 trials, and the longest wait was 1.6 s.
When all three hosts begin to lose packets at once, one may be spared for a second, and the lead then moves once.

## Commits

**etcd.** Trying another member does not help, since every write waits for etcd's leader. So while writes are held up the members are timed, and the lead of etcd is moved.
With the member frozen for 350 ms in 500, at 30 kHz, the seconds' p99 were 415, 396, 64, 61, 63, 71.

**Pages.** Control nodes were exempt from rests, since pages wait longer among packs. Now a control node is compared with what pages have really taken elsewhere.
With two control hosts syncing in 50 to 200 ms, at 30 kHz, the seconds' p99 were 111, 74, 66, 63, 94, 60.
