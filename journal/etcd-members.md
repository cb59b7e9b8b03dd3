# Members of etcd that always start empty

## The problem

A member that starts from an old folder can undo commits, and nothing in etcd notices. So no folder is trusted, and
every restart is a change of members or, without a quorum, a new cluster. The three etcd nodes must arrange that among
themselves, on news of each other that is always a little stale.

## Options

1. **An agreement protocol** among the etcd nodes: propose, promise to stay stopped, start. Its promises would have to
   survive crashes, on disks that are not trusted.
2. **Make stale news harmless.** A commit needs two of the three nodes, a node runs one member at a time, and a member
   that has stopped never returns. Then a cluster that another has followed can never find two votes again, whatever
   anyone believed. Nodes only poll each other's state, and a wrong guess costs a restart.

The second was built. It rests on five rules, and `tests/model/etcd_cluster.pml` breaks without any one of them:

| Rule | In the code |
|---|---|
| A node is empty only once its member has stopped | etcd inherits a file lock, which the next process waits for |
| A cluster has at least two founders | one node at most can be retired |
| A founder's identity is never used twice | the token is made of random lives, and a life starts one member |
| Nor is a learner's | it starts only once both others list it |
| A node removes only its own dead member | so removing one of two voters would need the dead one's vote |

Waiting for all three nodes before founding is not among them: the model lets any two found a cluster. Pluck waits all
the same, because the argument assumes that each node exists once, and only an operator knows whether a silent host has
been replaced. Counting three voters before a removal is not needed for safety either. The count can be stale by the
time that the removal applies, so it could not have been the guard.

## Settings

- The data lies in shared memory, since it is never read again.
- `--strict-reconfig-check=false`. With the check, changes are refused for about 5 s after a member connects, so a
  second restart would leave two voters for that long.
- Heartbeats of 30 ms and elections after 300 ms, with pre-votes. Calls give up after 150 ms, or longer while etcd is
  slow, but the exchange goes on in the background so that its TLS connection is kept.
- A paused member is waited for for 60 s, since nothing is lost by that.

## Measured

Three members on loopback, on a shared 32-core virtual machine with a load average between 70 and 130, and one writer
that swapped as fast as it could.

| What | Result |
|---|---|
| From starting the nodes to the first swap | 0.27 and 0.38 s |
| A whole test of a cold start, held to two busy cores, 12 runs | 0.6 to 1.0 s, and once 1.7 s |
| One swap, in stretches of 30 s | p50 1.7 to 2.9 ms, p99 8 to 19 ms |
| Longest gap between swaps in four minutes without faults | 0.13 s |
| A member paused, 6 runs | stalls of 0.04 to 0.66 s |
| A member killed, 5 runs | stalls of 0.20 to 0.57 s |
| A member killed before the last one had rejoined, once | a new cluster, and a stall of 2.2 s |
| Memory of one member, flat over four minutes | 64 MB resident, and 124 MB of shared memory |

The shared memory is nearly all the two log files of 64 MB that etcd allocates ahead.

## Ready after a cut

Cutting off one member as soon as another had healed and was reported ready stalled commits for 2.6 s in 4 runs of 15. With
5 s in between, the longest wait of 15 runs was 0.75 s. The likely cause is that the healed member has its leader back
before its connection to the third member. So a member that has lost its leader is reported ready only 5 s later.

Sampling `ss` beside etcd's log confirmed it. After a cut of about 3 s the healed member's streams to its peers were at
TCP's fourth backoff, with the next try 3 s away, while a new connection already carried its leader's word. etcd renews a
silent stream only after 5 s. So a second cut left two members that could hardly talk.

| Option | Verdict |
|---|---|
| A flag of etcd | Version 3.4 has none for these timeouts |
| Wipe a member that was cut off, for new connections | Not built: there are only two voters while it rejoins |
| Relay the peers' traffic through the node's own sockets | Not built: a hop more for every commit |
| Borrow etcd's sockets with `pidfd_getfd`, and set `TCP_USER_TIMEOUT` to 0.7 s | Built. etcd then sends over new connections. |

| On a shared machine | Before | After |
|---|---|---|
| From the end of a 4 s cut to a write through that member, 60 cuts: median, longest | 1.1 s, 2.5 s | 0.1 s, 0.7 s |
| Whole cluster, each member cut off for 1 to 3.5 s as soon as the last was back: the longest stall of 3 runs of 15 cuts | 1.9 to 2.2 s | 0.5 to 1.1 s |
| etcd alone, a second cut 1 s after the first healed, 60 times: the longest stall | 0.9 s | 1.7 s |
| The same after 0.2 s, 45 times, at a load average near 290 | 3.0 s | 2.0 s |

At that load whole clusters stalled for 4 s and more with and without the change, so those runs say nothing. The 5 s stay,
for systems that forbid `pidfd_getfd`.

### Measured again, in whole clusters

Each node had a network namespace, and one client sent 100 decisions a second. A random member was cut off for 1 to 4 s,
and another for 4 s after a pause. The pause counts from the end of the commands that heal, which take some tenths of a second on
a busy machine. The machine was shared, at a load average of 30 to 100.

| Pause | Trials | A trial's longest wait after the second cut: median | Worst |
|---|---|---|---|
| None | 57 | 0.65 s | 1.55 s |
| 0.2 s | 27 | 0.47 s | 1.55 s |
| 0.5 s | 12 | 0.65 s | 0.97 s |
| 1 s | 12 | 0.07 s | 0.67 s |

Every decision was saved and no member was wiped, so nothing was changed. The limit of 2 s is measured, not proven: an
election that splits its votes starts again.

## A full /dev/shm

With the last byte of `/dev/shm` taken under a running cluster, `status` showed nothing. In a second try a member ended within 12 s,
when its database had to grow, and its node said only "etcd exited with status 1". With room for the rings but not for etcd as well, `up` passed
its check and then blamed a readout node.

| Option | Verdict |
|---|---|
| Allocate the files ahead | etcd does so for its log, but makes a new file of 64 MB whenever one has filled, and one for each snapshot |
| A ballast file, given up when room is short | Whatever is filling `/dev/shm` would take that too |
| A tmpfs of the node's own | It takes a mount, which the packaged service may not make |
| The data on the node's disk | Commits would wait for a disk that storage nodes keep busy, and that can fill too |
| Say so | Built: `up` counts two log files for each member, an alarm comes while there is no room for one more each, and the node's last words name the cause |

Only the last was tried.
