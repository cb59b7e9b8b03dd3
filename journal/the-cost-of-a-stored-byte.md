# What a stored byte costs a storage node

From the rings to two synced copies, 88ce916 moved 0.23 GB of the union for each CPU-second at 220 MB/s a builder, and the new data
path 0.42 (`bench/cpu-per-byte.py --cases striped-paced`). Storage nodes took 1.1 of those 2.5 cores, and copied and checksummed
for under a fifth of that time. The rest was wake-ups, syncs and page faults.

All figures are from a shared 32-core virtual machine with ext4, at load averages of 60 to 160, and others were writing to its disk.
The same build's CPU time varied twofold between runs, since a node that is held up works in larger batches. So counts and shares of a
profile say more than times do. Unless stated, the load is three hosts on loopback at 200 MB/s of the union each.

## The roofline

At 220 MB/s a builder, a node takes 170 MB/s in about 200 packs a second, with a tick of 10 ms.

| For each second | Least | Before | Now |
|---|---|---|---|
| Passes over each byte | 3: the socket's copy, the checksum, the device | 4, with the staging copy | 3 |
| Memory traffic, computed | 0.5 GB | 0.9 GB | 0.5 GB |
| Cycles for the copy and the checksum | as now | | about 20 ms, sampled: 0.35 a byte at 3 GHz |
| Appends of packs | as the wait allows | up to one a pack | 100 |
| Writes | one an append | one for each 256 KiB: 700 | one for each 2 MiB |
| System calls for an append | 2 | 9 and its writes | 9 and its writes |
| Sleeps for an append | 2 | 5 and its writes | 5 and its writes |
| Page faults | 0 | 750 to 4,200 | 0 |

A sync sleeps three times here: for the block bitmap, the inode and the flush. Two more sleeps hand the append to a thread and back.
At the 100 to 400 µs that such an append costs, the least is 30 to 60 ms a second. Nodes took 160 to 230, so **they are about four times
above it.** In that profile they also stored 65 log pages a second, each with a sync of its own, which a data host of `full` does not.

| Share of a node's time, after the first three changes below | |
|---|---|
| Writes, syncs | 17%, 12% |
| Receiving, answering | 13%, 5% |
| Waiting in `epoll_wait`, and for threads | 9%, 5% |
| Checksums | 4% |
| Opening, checking and closing the file for each append | 5% |
| The scrub's reads | 3% |
| `malloc` and `free` | 4% |
| `epoll_ctl` | 2% |

## What each change gained

One build had a switch for each. Cells are a node's CPU in ms a second, in the runs in which the disk kept up.

| | Runs |
|---|---|
| As before | 292, 256 |
| Writes of 2 MiB from where the pack was received, and a low-water mark on the socket | 216 |
| That, and appends 10 ms apart | 163, 230 |
| That, with 20 ms | 164 |

The three parts of the first step were not timed apart. The staging copy had been 5.5% of the profile, and is now 0.5%. A pack of
128 KiB or more starts a block for that, which costs 2 kB on average. Each append had such padding before.

**Huge pages** for the heap: beside 100 samples in the checksum, pinning pages for direct writes fell from 188 to 10, and the socket's
copy from 268 to 169. That is an eighth of the node. Builders gained nothing, and keep small pages.

**A listing** formatted every segment's name twice and sorted them. With 20,000 segments, which is 2.5 TB, it stopped the node for 29 and
45 ms, and now for 8 and 9. It still walks all segments, as do a report and a read of a missing blob. Repair no longer walks all nodes in each
step, nor the writer its open segments.

## How long to gather

`mixed` on `wide` at 20 kHz, one run each. The whole wait is mostly the loaded machine's.

| Appends apart | Storing, median | Whole wait, median | Storage nodes' cores |
|---|---|---|---|
| 0 | 3 ms | 33 ms | 0.63 |
| **10 ms** | 12 ms | 45 ms | 0.48 |
| 20 ms | 19 ms | 44 ms | 0.45 |

A pack waits for the later of two nodes, so it pays nearly the whole interval. The second 10 ms buy little, and `wide` has only 50.
The three differ in `gather_interval` alone, so the others have no commit. On 150 real machines at 20 kHz, storing took 19 ms at the
median against the floor's 9, and the p99 of the whole wait was 100 ms.

## Saturated

GB of the union for each CPU-second, and GB/s, from single verified runs of 3 s with `bench/cpu-per-byte.py`:

| Case | 88ce916 | Now |
|---|---|---|
| `saturated` | 0.38; 0.94 | 0.64; 2.13 |
| `tcp` | 0.19; 0.92 | 0.16 and 0.19; 0.47 and 0.57 |
| `tcp`, with `credit_bytes` of 8 MiB | | 0.36; 1.28 |

**With the fetch over TCP it was slower than 88ce916,** also before these changes (0.20; 0.38). Over loopback the builders'
cap stayed at 128 KiB, so they exchanged 19,600 messages a second and a fetch took 150 ms. [That was fixed later](parts.md#short-paths).

## Not taken

- **mimalloc 2.0,** preloaded, beside glibc at the same time: storage nodes took 121 and 95 ms against 105 and 79, and builders 150 and 113
  against 169 and 105. The leader, where `malloc` matters most, was not measured. jemalloc [hangs under libfaketime](memory.md#which-allocator).
- **No `epoll_ctl` for each read.** Asio makes one for each wait, and does not hand out its descriptor, so this needs a loop of our own beside it. It is 1.8% of a
  storage node and 0.6% of a builder, with the wake-ups between threads.
- **Keeping segments open** would save up to 5%, but opening by name is how a replaced file or an unmounted disk is noticed.

## Idle packets

Counted for each connection with `ss`, on 30 data hosts, 6 s after a load and its `verify`, and within 30 s of the start:

| A data host's packets a second | Before | Now |
|---|---|---|
| Between storage nodes, with 23 and 16 partners | 141 | 30 |
| Between builders and storage nodes | 100 | 97 |
| Keepalives between builders and readout nodes | 66 | 68 |
| To trigger nodes and the monitor | 36 | 36 |
| All | 345 | 232 |

Only the first row keeps growing: one hedged copy makes two nodes partners until the run is released, at six packets a second each. Partners now share ten
questions a second, so the row is flat up to 45 of them, and would be 100 with 150. In return a node with many partners misses
a frozen one after up to 6.5 s instead of 2.5. Of a builder's 20 connections to readout nodes, 11 are to other groups, and close after 30 s without use.
