# Repair: ask about new blobs once, and compare digests only after a loss

## The problem

Peers must notice within seconds that one of them has less than before, at a cost that does not grow with the store.
Under load their inventories always differ by the writes in flight, and that must not count. And hedged writes make
the stored names one-sided: A names B, while the second copy went to C, which names A.

## Options, compared on paper

1. **A Merkle tree for each pair.** Under load the roots never match, so every round descends for each active writer.
   One-sided names never match at all.
2. **Rewrite the stored partner** after a hedge or a repair. It needs a synced write, on disks that may be the problem.
3. **Confirm each blob once, and bind the answer to an incarnation** that changes when the node restarts or loses
   anything. Digests are needed only when it changes.

## The choice: 3

The steady cost is one name for each new blob. The comparison runs one way, from each holder to its one partner, so
the two sides need not agree on a set. Whoever shows that it holds a blob becomes the partner, in memory only; after a
restart the other holder's pass repeats the introduction. A new partner for a dead node's blobs is the same move, and
it is asked before it is sent anything.

In the simulator, a node of 20,010 blobs that was rolled back by 10 was caught up with fewer than 2,048 names sent.
With real processes, a node whose folder of 468 blobs was deleted under it was whole again within 0.7 s. A test of
random crashes, power cuts, pauses, cuts, I/O errors and damage passed 600 seeds beyond the ones that it always runs.

## Details that matter

- **No stale zero.** A restarted node leaves `single_copy_blobs` out until each peer has answered it or is silent, and
  its question tells the peer of the new incarnation. Reports are not a snapshot, though. A first version of the test
  asked a peer in the instant of the crash, then waited for the restarted node, and added two true zeros.
- **Checks work both ways.** If a read error only dropped copies, a passing fault on two nodes would forget a blob for
  good. A scan also puts back what it finds, and a node with unreadable pages answers no survey.
- **Known gap.** A node without room for packs is not sent pages either, so while every disk is full a lost page stays
  at one copy.

## How fast

The scrub read 32 MiB/s, less than the 40 MB/s that a host of `full` gains. Its round ran on into new segments, so it would never have come
back to the old ones. A round now ends at the segment that was newest at its start.

A scrub that always took what is spare would spend a core on checksums wherever the disk is fast and the store small. So it aims at a
round in six hours, and takes at most half of the disk's time, by the length of its own reads. It has one read of about 1 MiB under
way, as before, so the longest that a write can wait for it is unchanged. More writes meet such a read than before.
The longest round in a month, by `scrub_interval`, for a host that gains 40 MB/s up to 20 TB:

| A read of 1 MiB takes | 0.4 ms | 4 ms | At the old fixed rate |
|---|---|---|---|
| Hours | 6 | 42 | 175 |

A test of the forecast showed that a scan read large packs twice: each read ended inside the next entry, because an append is padded to a
block. The first forecast used the clock, and said 1.9 s for 6 s of work just after a pause's burst. It now counts paced time.

Repair keeps its 128 MiB/s as a floor. Beyond it a window limits it, which adapts to the slowest of both disks and the network with no
estimate of any: 8 MiB if neither node gets new packs, 512 KiB if one does, and nothing if packs queue. In the simulator 400 MiB went to a
wiped node in 0.4 s, where the fixed rate needs 3.1. Simulated disks have no bandwidth, so the effect on the wait of real writes has not been measured.
