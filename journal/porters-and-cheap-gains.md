# Porters, and the leader's cheap gains

## The problem

With 600 modules on 40 loopback hosts, one client had all of 80 kHz saved, at 6.9 µs of the sequencing thread for each trigger. With 256 clients, 7.6 of 60 kHz were saved.
Each client sends a decision or two at a time, and the thread made a read, a write and a call to `epoll_ctl` for each. Claims and malloc were the largest costs outside the kernel.

The roofline is an earlier model's: a bare loop that tells retries, numbers, logs and counts down takes 0.1 µs, or an estimated 0.3 to 0.5 with pages and sockets.
One system call for each trigger is already more than that.

## A second World

`World::branch` gives a machine another World on a thread of its own, with an ordered queue each way. Shards and porters both use it, and the simulator delays the queues at random.

## Clients' sockets

| Option | Verdict |
|---|---|
| A thread for I/O hidden in `SocketWorld` | Not built. The simulator would never run it, and it could not decode. |
| A new interface for all that is sent to clients | Not built. A caller that went on using the World would have its messages dropped in silence. |
| **A World in front of the node's own, which passes some connections to porters** | Chosen. A connection moves with its first Submit, so all others stay as they were. |
| Encoding answers on the porter | Not built. It was 0.5% of the thread with 256 clients. |

A porter joins a client's small batches, and delivers at most every 40 µs for each of its clients. That adds 2.6 ms at most with 256 clients.

**Wrong guess: that the sockets were all of it.** Porters alone took 256 clients from 7.6 to only 14 of 60 kHz. A step then lasted 14 ms, most of it Keeps and reviews that fall due in every
step of that length, and the inbox had a fixed allowance of about 200 such decisions for each step. Its allowance now grows with the sessions. That was not measured by itself.
These trials were single runs on a machine with a load of 30 to 100.

## A list in place of the tree of windows

Most modules have a few dozen unsaved windows. The tree made, summed and freed nodes for them with each Keep. They now lie in a sorted list, and the tree takes over beyond 256.

`bench-sequencing --seconds 2` before the shards, in ns of the thread for each trigger, with three seeds in turn on a machine with a load of about 30:

| | Tree | List | List, mimalloc 2.0.9 preloaded | And its large pages |
|---|---|---|---|---|
| Striped `full`, 20 kHz | 9806, 6806, 9418 | 5470, 4847, 6271 | 5394, 5818, 5945 | 5646, 4890, 5919 |
| Striped `full`, 80 kHz | 4579, 4976, 5256 | 2874, 3191, 2990 | 2746, 2770, 2675 | 3107, 3766, 2492 |
| `wide`, 450 kHz | 1254, 1645, 1719 | 1777, 1768, 1874 | 1374, 1815, 1703 | 1952, 1846, 1876 |

The list's build also had hash tables for sessions and queues, which matter little with that benchmark's four clients.
It gains about 40% where hosts are many. **On `wide` at 450 kHz it was slower in all three pairs,** by 7 to 42%. That was not traced.

## All of it, on a quiet machine

c87be33, which has the shards, against 5589380, which adds the porters, the list, the inbox's allowance, and records that are encoded as they are appended. They ran in turn on 32 cores, with
`bench/many-hosts.py run build/pluck --rate 200000 --seconds 5 --clients N`. The runs with 4 clients were not verified.

| Clients | | Saved, kHz | Worst p99, ms | Sequencer, µs for each decision | Sequencer busy |
|---|---|---|---|---|---|
| 4 | before | 149, 182, 162 | 1753, 501, 1200 | 5.2, 4.5, 4.9 | 76 to 80% |
| 4 | after | 180, 157, 196 | 600, 1393, 181 | 4.4, 4.7, 4.1 | 73 to 78% |
| 256 | before | 1.6, 2.0, 2.0 | 1099, 1015, 1045 | 5.8, 6.0, 6.0 | 90% |
| 256 | after | 40, 39, 48 | 1669, 2936, 1443 | 2.9, 3.0, 3.0 | 53% |

With 4 clients the ranges overlap. With 256, twenty times as much is saved, but **that is a quarter of what 4 clients get, and the aim is 0.9.** So is the aim of 2 µs missed.
These are rates in overload: the sustained rate with 256 clients was not searched for.

What limits it was not traced. The porters took 8 µs for each decision, and the sequencer ran for only half of the time, on a machine that it shared with 256 sending threads and 40 hosts.
Two things to try: clients that space their batches further when the leader has many, and a least credit that shrinks with the sessions, since 256 credits of 256 decisions
are a longer queue than a slow leader may have before it refuses them as late.

## Not done

- **A library's allocator.** mimalloc gained about a tenth in one row above, and nothing in the others. It was not measured on a quiet machine with shards. [Earlier trials](memory.md#which-allocator) had storage and readout nodes keep about twice the memory with mimalloc.
- **Standbys** took about 1.8 µs for each trigger at 83 kHz, 28% of it in the kernel. Decoding a page's entries one at a time is the next thing to try.
- **`KeyIndex::forget`** visits all slices every 10 ms, which was 2 to 3% of the thread.
