# Small packets on a narrow path

## The problem

A port with a wrong MTU drops large packets and tells nobody. Connections open, and stick at their first large message. Testers found six bugs of that kind, in the Keeps
([911](bugs/911-a-large-keep-silences-a-readout-node.md)), the leader's echo (912), the fetches (916), repair (962) and the clients' decisions (901, 908).

## Options

Only the last was built. The others were rejected by reading.

| Option | Verdict |
|---|---|
| Cut Keeps and fetches to the size of a packet | TCP joins small messages, so only one could be under way on each connection. It does nothing for replies, packs or decisions. |
| A line of its own for each kind of small message | Nobody is then taken for dead, but no work gets through either. |
| `net.ipv4.tcp_mtu_probing` | It is a setting of each host, clients' too. It also begins only after several timeouts, and a dialler gives a connection up after 2.5 s. |
| A large packet in every handshake | Every connection would wait for it, most of all on a slow or lossy path. `pluck check` would no longer see the fault. |
| **Try the path beside a new connection, after one was lost** | Nothing waits. `TCP_MAXSEG` goes with the first packet, so the dialler decides for both directions, and no message changes. |

A path counts as narrow only if a large packet stays away during four prompt rounds of small ones. Loss and congestion delay those too. A wrong verdict would cost two reconnections, and a few seconds of small packets.

Small segments alone are not enough between virtual machines or containers. The kernel joins them for the device to cut up, and a virtual device passes them on joined. So each is written with `MSG_EOR`.

## What it costs, and what stays

- Small packets take a system call for each 524 bytes. They carried 5 kHz of small triggers. Their top rate was not measured, and is surely far below a real host's in a dump.
- The fault is noticed only when a connection is lost. That takes 2.5 s if the dialler's packet is stuck, and up to 10 s if the other end's is.
- etcd's members and the links' UDP are not helped.
- A leader still gives way if it can. The simulator's fault has no way round, so it goes on testing what the roles do if even small packets fail.
