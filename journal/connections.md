# One event loop for every role

All figures are from loopback on a shared 32-core virtual machine whose load average was between 70 and 95, one run
each. They show orders of magnitude, not limits.

## The problem

A builder may hold 1,500 connections that each carry small replies, while a storage node takes blobs of megabytes.
The same loop must serve both, and let a role see a whole batch of events before it acts.

## Reading

Three designs were compared on paper.

1. **Read the header, then the message.** No copy, but two system calls for each message.
2. **A buffer for each connection, with messages as slices of it.** One call takes many messages, but 64 kB times
   thousands of connections is a lot, and one kept message pins a whole buffer.
3. **One scattered read** into what the current message lacks, and then into scratch memory that all connections
   share. Small messages are copied once, out of cache. At most 64 kB of a large one is copied, and 4 kB if the
   message before it was large too.

The third was built. Between two processes:

| Traffic | Result |
|---|---|
| Empty request and reply, one at a time | 40,000 to 49,000 a second |
| The same, 2,000 outstanding | 4.5 to 7.6 million a second |
| 20 kB payloads | 1.7 to 2.7 GB/s |
| 4 MB payloads | 1.3 to 1.9 GB/s |
| 4 MB payloads, with malloc forced to map each one afresh | 0.5 to 0.9 GB/s |

The last row is why nodes tell malloc to keep freed payloads.

## Fairness

Asio's `poll()` runs until no handler is ready, so a flooding peer whose handler asks for the next read would keep it
from returning. Handlers therefore only list the ready connections, and the loop gives each one bounded turn. That
costs one `epoll_ctl` for each turn. An own level-triggered epoll set would save it, and has not been tried.

A machine that stops sending because `queued_bytes` is high would never be stepped again if the write after its step
emptied the queue. So a connection remembers that it was asked about, and its next write causes a step.

## Recovery

TCP doubles its retransmission time, so after a long cut it may stay silent for as long again. The dialling end gives
up after 2.5 s and dials afresh, with half a second for each attempt. A whole second was blamed when records gave up on a readout host 1.07 s after its power
was back, but halving it did not cure that: the cause was [the node's start](rings.md#starting-after-a-power-cut). The accepting end waits 10 s, which lets a paused
client come back to its replies.

| Cut, s | 0.5 | 1.6 | 2.2 | 4.0 | 8.3 |
|---|---|---|---|---|---|
| From healing to the first reply, s | 0.17 | 1.17 | 0.61 | 0.88 | 0.81 |

A node that has just gone is dialled every 50 ms. The pause grows with the number that are down, so 1,500 dead peers
took 9% of a core.

## Authentication

TLS on every connection would put a cipher in the path of every sample. Pluck only authenticates: each end proves that
it has the cluster's secret. So someone who can read or rewrite packets on the way can read or change messages. etcd
has only TLS to offer, so the credentials also hold a certificate authority. Each member issues its own certificate
when it starts, which keeps host names out of the folder that is copied around.

## Damaged messages

Bodies had no checksum, so a `Job` or `JobDone` that TCP's 16 bits let through could be committed as `saved`. A checksum over
the whole frame would read every sample twice more, and payloads are checked from end to end already. So the body has a CRC-64,
and the header a checksum of its own: with one for both, a damaged length makes the reader wait for bytes that never come.
A unit test flips every bit of a frame, and `test_damaged_messages.py` flips one between real nodes. In 88ce916 both its triggers were
`saved`. After a damaged `Job` the record could not be read, and after a damaged `JobDone` the run failed `verify`.

## Names

A look-up stood in the way of every redial, Asio does them one at a time on one thread, and only one address of a name was tried.

| Option | Against it |
|---|---|
| c-ares | It ignores `nsswitch.conf` |
| `getaddrinfo_a` | Its threads belong to glibc, and export forks |
| Asio's resolver, in the background | 150 names at 5 s each take over 12 minutes, and a command could not end before its look-up |
| A thread for each look-up, 64 at most (chosen) | |

A restarted node needs its own address before it can listen, so what was found is also kept in files.

etcd looks names up by itself, so while the name server was away a member that had been cut off could not come back. Each etcd node
now tells the others the IP addresses that its member listens on. Resolving on each side was not enough: the members' URLs
must be the same everywhere, and two hosts may see a name differently. The tests of `test_host_names.py` fail on 88ce916
already at the start, as their names are unknown to etcd and one address is not the host's, so they do not show how long
its redials took. None of these options but the last was built.

A host whose name means loopback on its own machine listens on every address, and at first still gave etcd its name. With names that etcd
cannot look up, such a cluster never became ready at ab9da13 (`test_separate_machines.py`). It now advertises the address that the kernel would send
from to another etcd host. Listing all interfaces was rejected: etcd would also dial addresses such as a container bridge's, which lead nowhere.
