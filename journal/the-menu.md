# The menu: a dump's room, shares of the disks, and prescales

## The problem

A noisy trigger type filled the disks. Although `beam` had a share, 97 of its 600 triggers were then refused, and so was the supernova's dump. A share covered the backlog and the hold areas, which empty in seconds, and not the disks, which do not. The crew's only remedy was to stop the source.

## A dump's room

| Option | Verdict |
|---|---|
| One number, which admission takes off the assured room | Not enough by reading. A builder writes to its own host first, so hot hosts fill to the brim while the sum holds. A dump is refused once more hosts are full than can stand in. |
| Storage nodes refuse ordinary packs within their part | Not built. An accepted trigger must be saved even if a host is lost, so the limit cannot be hard. |
| The nodes allocate it | Not built. It would take half of a shared filesystem from other programs at once, and allocation is there to protect promises that are made. |
| **Both a sum and a part on each node, which writers avoid** | Chosen. The leader tells each node its part, the node passes that on in its state, and builders choose such a node late. Admission goes by the lesser of the two rooms. |

Half of a disk is half of what Pluck could have of it. With half of the capacity, a machine whose disk is mostly another program's would take no trigger at all.

Three things went by the free room, and had to go by what the reserve leaves: idle pages, which would have eaten it at a page a second; the size of volumes, which would have filled the common room before the first cut; and the forecast of full disks.

## Shares

Triggers share packs, so no stored byte belongs to one type.

| Option | Verdict |
|---|---|
| A floor below which only types with a share go on | It needs no state, but a noisy type that has a share of its own takes the others'. |
| Divide the real bytes by the types' nominal ones | A type's use would then change with what others do, and nobody could work out whether a trigger is within its share. |
| **Charge each trigger what it would take alone** | Chosen. It overcounts a type whose windows overlap or compress, which then loses its protection early, and never takes another's. The log has the sums by volume. |

Two traps showed by reading:

- The dead-time log stopped at the first `storage` spell, to spare the last room. With one type full and another live, the live one's dead time would have been lost.
- "The disks are full" gives up samples that a dead host had promised. With large shares on small disks the common room is always full, though nobody may ask for it. It now counts only while triggers really are refused.

The wait for a dead host does end sooner than it did, since it has only the ordinary room to fill.

## Prescales

A prescale could hold by the decision's time or by its arrival. By its time, a retry would get the same answer even across a lower prescale, but a clock that steps back would bring the old value back, and each page would need the history. So it holds by arrival, and the log has the first trigger's number, which gives each record's weight exactly. The hash is compared with a bound, so a higher prescale never takes what a lower one left.

Counts by type are the leader's, and not the log's. In the log they would have cost each page up to 145 names.

## Measured

`bench/menu.py` ran on one busy machine, with 30 modules on loopback hosts. The beam had a share of 0.2 and 100 triggers a second, and the dump came once the disks had refused the flood for 5 s.

| Cores, data hosts, quota | Noise offered, and accepted at first | Beam triggers saved, refused | The dump of `dump_s` |
|---|---|---|---|
| 4, 4, 800 MB, three runs | 450 kHz; about 90 | 2,805, 2,474 and 2,734; none | 2 s, complete each time |
| 32, 6, 1,500 MB | 900 kHz; about 450 | 3,305; none | 4 s, complete |

A dump of 5 s that could not fit quotas of 500 MB was told that 1.7 s would.

The sequencer of `bench-sequencing` took 1,314, 1,262 and 1,421 ns for a trigger at 1 MHz. Without the choice and the count in the loop for whole batches it took 1,319, 1,196 and 1,354. The porters, whose code was the same in both, also differed by 3%, so the cost is within the noise of that machine. The porters' own look at each type was not measured.

I guessed that no existing test had both real links and small disks, and so a reserve by default. Two had. They are about other things, and now set `dump_s` to 0.

## Bug 1401

It stays open. The reserve does not touch it, since open dumps take the reserve first. Counting all of an awaited dump against new dumps would make its test pass, but it would refuse a second supernova for a host that may never return, or with an archive give up the first one's samples. Today the first dump only waits for room.
