# Small triggers on relieved hosts wait for the wide window

Status: open

**Found by** a model that wrote none of the code. It played the same loads to the fetchers of 972fa891 and of today, in the model of `fetcher_test.cpp`. It costs only time.

**How it shows.** These are the longest waits of small triggers' parts, in ms, with ports of 125 MB/s and a round trip of 2 ms. A host that halts does all of its work in one instant of each period, which no real one does, so those rows are the worst case.

| Relieved hosts, for 2 s | 972fa891 | Today |
|---|---|---|
| One with a period of 30 ms, at 20 MB/s | 35 | 33 |
| Three such | 41 | 740, and growing |
| Two with a period of 80 ms, at 10 MB/s each | 84 | 680, and growing |
| One with a period of 20 ms at 10 MB/s, beside one that has just fallen silent | 13 | 310 |
| One behind an uplink of 8 MB/s, beside its bulk work, for 8 s | 6 | 134 |
| The same at 1 MB/s, in its first turn; in later ones | 35 | 1,065; 236 |

At 0.6 MB/s and below, the first turn also costs the source its connection, once. In the second and third rows, 972fa891 put 1.9 and 1.0 MB into the switch's queue, and today it is 0.1.

**Causes.** All of a builder's relieved hosts together get one window for each halt, and a host that halts holds it meanwhile, for 500 ms if it stays silent. And a connection is first in, first out, so a small trigger waits behind a whole window of bulk work from its source.

**Reduced.** Each builder now [stands in for one relieved host](../sick-hosts.md), so their halts no longer add up, and bulk work has a connection of its own. The table was not measured again.

**What is left.** Hosts still take turns at a builder that pulls from several, as when their builders are dead. And bulk work can fill a source's window, which is what it delivers in 200 ms, so a small trigger can wait that long.
