# Peeks

## The problem

No sample could be seen before it was stored twice. Finding 49 tracks as a new user would stored 299 MB to keep 0.7, and stuck channels could not be seen at all.
The target was 100 kHz of peeks of 50 µs of one link from one readout node, at a p99 of 5 ms, and a flood that leaves triggers' p99 within 1.2 times.

## The choices

These were made on paper, and only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Which thread serves them | The node's own, in turns of 128 KiB while nothing else is due | A thread of their own | The hold areas, the links' watches and the spent times belong to that thread. So a peek uses a fetch's copy and its gaps as they are, and no spent time can change during the copy. |
| Who waits for a window | The client, which is told when to ask again | The node, as for a fetch | Waiting parts would take the node's memory and the client's cap, and many nodes would answer at the same moment. It costs a round trip. |
| Who knows the exclusions | The client, from a host's note | A field in each Keep, or asking the leader | A note outlives the leader and the node's process, and a dead node's exclusion must be known without that node. It lags by up to a second. |
| A time that comes twice | A gap | All but one sample, as in a record | No leader is there to tell the passes apart. After a step back of an hour, peeks at that host are blind for an hour. |
| A reuse mark | All of the node's samples are a gap while it stands | Only those from the mark on | Links may forget times that were written after the announcement. Builders have the same rule. |
| A small peek's memory | A copy | A slice of the reply | One kept peek would pin the samples of up to 255 others. |

## What was measured

`bench/peeking.py build/pluck --seconds 3 --rounds 2 --rate 1000` ran three times at 93cb450b, on one quiet virtual machine of 32 cores, with the profile `deep`.
A small peek has 10 kB from a random place in the buffer, and a large one 50 MB from five nodes. In C++, one small peek in 64 was compared with the true samples.

| What | The three runs |
|---|---|
| C++, 100 kHz offered | All answered, none busy. p50 0.50, 0.71, 0.53 ms. **p99 6.7, 66, 1.6 ms.** |
| C++, a flood from one client at one node | 146, 138, 115 kHz |
| C++, one small peek at a time: p50 | 0.18, 0.21, 0.19 ms |
| C++, one large peek at a time | 830, 828, 862 MB/s |
| `daq.peek`: small; large | 0.21, 0.17, 0.29 ms; 59, 59, 63 ms |
| `daq.peek_each`, small | 125, 117, 136 kHz |
| `pluck peek --json`: small; large | 16, 16, 16 ms; 122, 144, 139 ms |
| Triggers' p99 at 1 kHz beside a flood of 645 to 704 kHz on five nodes, over that alone | 0.76, 1.19; 1.17, 1.11; 0.97, 1.11 |

So the rate and the triggers' target are met, and the p99 is missed in two runs of three. The cause of those stalls was not traced. One node and one client have only 15 to 46% to spare at 100 kHz, so any stall drains slowly.
That case also runs first, 4 s after the start.

On a busy machine, a small peek took the node about 5 µs of processor time.

## What one change gained

The client first ended its peeks once a round, after it had read up to 1 MiB of replies. The C library then gave that memory back to the kernel each time. Ending them after each reply, by itself, took a flood of 2 s
from about 205,000 page faults to 1,200, and the client from 10.5 to 4.9 µs a peek. That is in three alternating runs on a busy machine.

## Not tried

- A large peek is slower for each byte than a flood of small ones, probably since its fresh memory is faulted in page by page. Huge pages may help.
- Replies are not compressed, and nothing caps what all clients together take of a host's port. The flood was measured on loopback only.
