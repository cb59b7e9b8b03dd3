# Trying dumps on real processes

A model that wrote none of the code used dumps as a crew would: on one host, and on four loopback hosts in three racks, with and without `[archive]`. The detector had three or six slow links,
so draining took no time unless a fault held it up. A dump lasted 40 s at most, but for one of 100 s.

Most trials ended alike. Each sample was compared with the pattern, and spans and gaps had to cover the window exactly. The gaps' times were compared by eye with the faults'.
The record had to be the same from the cluster, from an archive folder and in an export of tables. A retry had to give the same trigger, and the packs had to leave the disks.

## Found

| What | Now |
|---|---|
| A host's storage node had been dead for a while, and a dump reached back beyond the ring. Its writer searched for manifests and wrote nothing, and lost the last 10 of 25 s. | Fixed: bug 550 |
| A disk was wiped while it had the only copies. 6.7 s were listed as `overwritten`, although the rings still had them then. | Fixed: bug 550 |
| The hosts' clocks were ahead for 4 s, and the last 20 of 24 s were lost | Fixed: bug 573 |
| A hung disk kept a third of a dump from its second copy | Fixed: bug 572 |
| The status showed room for a dump that would be refused | Fixed: bug 574 |
| One full disk of three made a dump `busy`, although a dead one did not | Fixed where that is not a readout host's only disk. A full readout host still refuses the whole dump. |
| The manual did not say that a pause refuses a dump, that exclusions count as of its acceptance, or that it gets a record after a salvage | It does |
| If both copies of a host's last manifest are damaged, all its samples count as `lost`, although their packs and the earlier manifests are whole. `--accept-losses` then deletes those. | Open. It takes two faults. |
| While a readout host is out, the phase is `draining` with "66% written". While the log cannot commit it is `writing` with 100%. | Open |

## Tried, and nothing found

| Kind | Trials |
|---|---|
| Mixed | Ten runs of 18 random kills, pauses, takeovers, hand-overs and rolls, with ordinary triggers, and overlapping dumps that two clients each sent. None had a gap. |
| Against ordinary records | The gaps of 184 records inside a dump, under links that drop and stall. Every sample of 56 that tile one, under links whose clocks jump. |
| Processes | No trigger node for 36 s while readout and storage nodes restart. A readout node dead or frozen for nearly two buffers, or dead when the dump begins. A dump while frozen builders make the cluster `busy`. UDP links that stop and return. |
| Hosts and networks | A host that is frozen, cut off for 40 s, taken down, or lost and retired. No network at all for 35 s. A power cut of ext4 filesystems, which cost at most the last 1.1 s. |
| Disks | All nodes stopped at `saved`, and each disk wiped in turn. A node retired and reinstated. All disks filled for 25 s. 90% of the quota, beside ordinary triggers. One of two storage nodes dead. A bit flipped in the only copy of a pack, and of a manifest. |
| Operators | Bad windows and times, 18 dumps at once, `run stop`, `down` and `down --force` midway, another geometry at `up`, `[archive]` switched on, a salvage from disks that were copied midway, and a release of the next run, of `--no-dumps` exports and of exports with a loss |
| The archive | A missing folder, with 16 and with 270 dumps. The latter were then archived at two a second, and the trial ended after 111. Volumes deleted before and after the dump was saved. A manifest that was lost and came back, or did not. |
| Readers | A Python follower and `export --follow` across rolls and a late dump. `stretches` of odd lengths. A killed export. `get`, `export` and `verify` of 630 MB took 281 MB of memory at most. |

## Not tried

Real rates and a drain of hours, a refusal for speed, a readout host without a storage node, the loss of a rack of several hosts, `pluck apply` beside a dump, nodes of an older version, the C++ client, and the page in a browser.
