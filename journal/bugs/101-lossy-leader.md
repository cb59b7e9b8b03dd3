# A leader whose host loses many packets holds triggers up for seconds

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** With 20% of packets lost both ways on the leader's host for 5.5 s, 9 of 18 trials had a wait of 2 s or more. The longest was 5.11 s, and two trials had `busy`
refusals. No record had a gap. The longest waits at 5% and 10% were 0.72 s and 1.58 s, in 8 trials each. The machine was busy. Two other long waits of the project's record did not
recur: a leader that was cut off cost at most 1.08 s in 10 trials, and a given-up host after a takeover at most 1.27 s in 9.

**Cause.** Each lost packet holds its connection up for 0.2 s or more, and every trigger needs several of the leader's exchanges. The leader reached etcd often enough to
stay in office, and fell further and further behind. When it was replaced, etcd's own leader stayed on that host, so the next leader's commits were as slow. The same loss
on a standby's host cost at most 1.3 s in 4 trials.

**First fix.** In part, and since replaced. Each trigger node watches the kernel's counters of its connections (`trigger/peers/packet_loss.h`). If it loses 5% or more towards most other hosts, it has
etcd's member on its host hand over, and as leader it says so in etcd. A standby that sees no such loss then takes over at once. Longest waits at 20%, on a busy machine:

| | Trials | Over 2 s | Longest | Median of the longest |
|---|---|---|---|---|
| Before | 4 | 4 | 9.1 s | 4.4 s |
| `TCP_THIN_LINEAR_TIMEOUTS`, dropped | 8 | 8 | 6.4 s | 5.0 s |
| That and a least retransmission timeout of 50 ms, dropped | 8 | 5 | 5.4 s | 3.1 s |
| Giving way, without the handover in etcd | 9 | 7 | 14.9 s | 4.0 s |
| As it is now | 40 | 4 | 2.5 s | 1.2 s |

In three of those four the takeover came only after 1.5 to 2 s. The evidence of loss, and the word of it, travel over the lossy path too. So the promise of 2 s is not restored.

**Loss on the way in only** was not mended by that, as a later tester found. With 20% of the packets to the leader's host lost, nobody took over in 8 of 8 trials of 8 or 18 s. The
longest wait was over 2 s in 4, and up to 4.2 s. Nothing accepted was lost. With 20% of its outgoing packets lost, it gave way in 7 of 7, and waits were at most 1.2 s. By reading, a node
counts only its own lost packets, and lost acknowledgements show little, since later ones cover them. Counting the rise of `tcpi_rcv_ooopack` too might help. It was not tried.

**Second fix.** The trigger nodes time probes to each other, in place of the counters ([the design and its figures](../the-lead-leaves-a-slow-machine.md)). With 20% of incoming packets
lost the lead moved in 11 of 11 trials, and no wait was over 1.6 s. With 20% both ways, 5 of the last 60 trials on a very busy machine still had a wait over 2 s, and the longest was 3.5 s.
Waits of up to 1.7 s also came seconds after the lead had left, while the host's builder and storage node were still in use.
With jobs going round builders that fail at them, 3 of 12 trials at a load of over 100 were still over 2 s, and the longest was 2.2 s.

**Third attempt, which failed.** The leader offered the lead after two late probes on each path, in place of three. With 20% lost both ways, 4 of 30 trials had a wait of 2 s or more, and the longest was 3.0 s.
Without the change it was 2 of 30, and 2.3 s. The machine's load was about 275 and 105, so the two are not comparable, but the change does not restore the promise, and was dropped.
In both sets about a third of the longest waits began over 2 s into the fault, one of them of 2.4 s. So the host's builder and storage node would probably have to be left out as quickly as its leader.

**Test.** In `test_lossy_leader.py`, `test_a_leader_that_loses_packets_gives_way` passes for both directions. The test of the 2 s is expected to fail. It is not strict, since the losses are random.
