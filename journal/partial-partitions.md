# A client that is cut off from the leader alone

## The problem

The soak cut the leader off from half of the hosts, and once triggers waited 4.6 s. We took that for a slow takeover, and wrote
"about 5 s" into the manual. That was wrong. The soak's cuts last at most 4 s, and the wait was simply the length of the cut.

When the clients' host is among those that are cut, the leader still writes to etcd, so no standby takes over, and both
standbys answer `NotLeader`. One broken path thus stopped data taking with no end, and after a buffer's length every decision was
`too_late`. The cluster test of this case allowed `too_late` and set no limit on the wait, so it passed.

## Options

Only the third was built.

1. **The client asks a standby to take over.** It is the least code, but any client with a bad firewall could depose a healthy
   leader, and two clients with opposite cuts would do so in turn for ever.
2. **A standby carries sessions inside one connection to the leader.** The leader would need a second kind of session, with its
   own closing, fencing and back pressure.
3. **A standby joins the client's connection to a new one of its own.** The leader does not change at all, so neither does the
   argument for T1. `World` had two connections to a node, and now has numbered lines.

The request, `Detour`, has no answer, and is sent only after `NotLeader`. So a takeover takes the same messages as before, and
the protocol version stands: a node that does not know the message closes the connection, and the client dials again.

## What failed

- Both standbys relay at once, and their two `Welcome`s can cross. The client then kept the session that the leader had just
  fenced, dropped the good one, and lost a second. It took 1 of the first 6 seeds. The client now orders sessions by epoch and
  attempt, as the leader does, and the four scenarios of that time passed on 300 seeds each.
- A standby first kept every line that it had dialled, as all other connections are kept. The soak showed trigger nodes going
  from 22 descriptors to 36. A line is now dialled once, and ends with its client.
- The scenarios cut both ways only. The simulator's one-way cut lets heartbeats through for 10 s without acknowledgements, which
  TCP does not. Real one-way cuts are in the cluster tests.

## Measured

The longest wait in seconds, with each node in a network namespace, the cluster tests' load, and a cut of 6 s. One run each, on a
32-core machine with a load average near 50. Every history passed the check.

| The leader is cut off from | Both ways | It hears nothing | It is not heard |
|---|---|---|---|
| The clients | 1.19 | 1.30 | 1.23 |
| Two etcd members, the worst of the three pairs | 0.33 | 0.31 | 0.32 |
| Two of three storage nodes | 1.77 | 1.78 | 1.78 |
| All builders | 1.27 | 1.32 | 1.28 |
| A builder and a storage node | 0.54 | 0.57 | 0.55 |
| A builder and a readout node | 0.52 | 0.55 | 0.60 |

## What is left

If the leader is cut off from a client and from both standbys, but from nothing else, that client still waits. A standby
could take the two silences as a reason to take over. It would need a heartbeat between trigger nodes to do so without
false alarms, which we judged too much for three broken paths at once.
