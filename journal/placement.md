# Where copies go, and what an idle cluster costs

On 150 machines any two storage nodes took a pack, so both copies crossed the network, and every pair of nodes had
something to say to each other. An idle machine held 1,211 connections and sent 7,000 packets a second.

The figures here are counts, from the simulator or from network namespaces on one busy machine. None is a wait on real machines.

## Partners

Storage hosts form a ring. A builder's partners lie at eight distances from its own host, spread evenly beyond the length of
its group, each with its opposite. So every host is a partner of eight builders, and partners are mutual: a storage node shares blobs
with 8 others and not 16. Eight neighbours on the far side of the ring would have those properties too, but a hot group's second
copies would then land on two other groups. That was not built. In a cluster of 20 hosts some distances fall in the group, and a
node shares blobs with up to 10.

The assured room counts on writers being stuck only when all hosts but one are full. Eight fixed partners would break that, so a
builder has an order of all hosts, and uses it as far as it takes to find nine that are well.

Control nodes take packs when no two other hosts can. Otherwise a cluster with two data hosts would stop for the loss of one, which
it survived before. Third copies of pages go to eight fixed hosts. With all 150, each control node would compare with all of them,
on the leader's machine.

The leader does not tell builders which nodes are down. A builder's nine heartbeats tell it that, and also find a broken path.

## An empty node among full ones

A replaced node once got under 10% of new packs. With partners it got an even share, which is still too little: the others were full,
and the cluster busy, while it was nearly empty. So a node with over four times the median room may owe four times as much.
In the simulator, with 42 MiB of room on each other node, and packs of 200 kB until under 4 MiB is assured:

| Nodes, packs at once | Packs with a copy on the empty node | Stored, MB |
|---|---|---|
| 3, 1 | 67%, now 100% | 60, now 80 |
| 3, 16 | 66%, now 100% | 60, now 83 |
| 6, 1 | 34%, now 100% | 128, now 204 |
| 6, 16 | 33%, now 92% | 121, now 188 |

Once all nodes but one are full, no placing can make two copies. A late node still rests, so the preference cannot hold writers to a slow one.
First copies stay local, so among 150 hosts an empty one draws only the second copies of its eight partners. That was not measured.

## Two limits for a copy

One short limit cannot serve. A node with an overdue copy gets no more, which with two nodes and 30 ms would stop all writing
at each hiccup. So a *late* copy is hedged from the budget and only lowers its node's rank, and an *overdue* one is treated as before.
The standard is the first acknowledgement that is not local, since the local one says nothing of the network.
With every local copy late, 1,100 packs made at most 2,311 copies.

Shunning, with its doubling spells, is gone, but not all memory of slowness. A slow node owes nothing once it has answered, and would get the next
page, behind which all commits wait. It now rests for 16 times its delay. The local node never rests, since each pack that avoids it costs the network a copy.

## Bulk packs

On 30 machines, hot modules filled their hosts' ports, and the p99 of other triggers rose from 43 to 202 ms. A connection of its own
keeps a bulk pack from standing before others in one socket, but not in the port's queue. So a builder also holds bulk packs
back while it has others. In the simulator, behind 120 MB of bulk on a port of 300 MB/s, the longest wait of a 200 kB pack was 666 ms with the connection
alone and 19 ms with both. The bulk was stored within the same half second as the others.

## Idle traffic

Packets a second from the busiest data host, with TCP's own, after 3 s of triggers (`tests/cluster/test_idle.py`):

| Data hosts | 15 | 45 | 150 |
|---|---|---|---|
| 88ce916 | 824 | 2,172 | |
| Partners, and repair only between nodes that share blobs | 255 | 288 | |
| And builders that dial readout nodes on demand | 261 | 269 | 509, and 419 some 20 s later |

The 150 hosts were 600 processes on 32 cores at a load of 90, so nodes often looked slow. The median host sent 376 and then 284. Two things lay above the figure for 15.
Builders had tried many readout nodes, and keep such connections for 30 s. And storage nodes shared blobs with about 20 others and not 8:
when a local node is late, two partners hold the pack, and then compare for as long as it is stored. That is bounded by the
partners' partners, at 6 packets a second each. Without faults the simulator counts 17 connections and 93 messages a second for a host of 150.

Keepalives are unchanged. They find a dead connection in seconds, and cost little once connections are few. A writer sends four
heartbeats every 100 ms, however many nodes it watches, but asks each at least every 0.9 s, since TCP would send a keepalive after a second anyway.

A node that has been wiped does not know its partners, and its count of single copies must not be a zero while they have yet to notice. So
a node still greets all others at a start. For some seconds after the whole cluster starts, all pairs talk.
Status used to trust a zero beside a silent node when every other node had missed it. Most never do now, so a report names the nodes
that it covers: those that it has missed, and those that said that they share nothing with it.

## Many small packs

A host of `full` gains about 400 packs a second, or 35 million and up to 3.5 TB a day.

**Syncs.** A run has four appends under way at most, and what comes meanwhile shares the next. The commit "Try one small append at a time" gathers
more. On a simulated disk with appends of 16 ms, for 400 packs in a second:

| | Syncs | Mean wait, ms | Longest, ms |
|---|---|---|---|
| **Four at a time** | 242 | 21 | 32 |
| One at a time, up to 1 MiB | 64 | 28 | 45 |

The wait is the target, so four stayed. A quick disk then syncs nearly every pack by itself. `syncs_total` shows what a real one does.

**Digests.** The routine pass over all shared blobs came once a minute, so its cost grew with the store. It now comes after a millisecond for
each blob, which is 1,000 names a second for each partner. A restart still costs one whole pass. A hedged pack has three copies and its
holders disagree about partners, so such a pass sends most names, at 16 bytes each: by arithmetic 70 MB for each partner and stored day.

**The index** took 6.0 bytes a blob, which is 210 MB for each stored day. Dropping a blob took 0.66 µs, in an -O1 build. A day's release would
have stopped every storage node for 23 s at the same moment, so it now goes in steps of about 8,192 blobs.

**The scrub** is in [storage-repair.md](storage-repair.md). A day is also 27,000 files, which are listed every 6 s.
