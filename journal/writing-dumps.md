# Writing dumps on the hosts

## The problem

A host of the full detector takes 2 GB/s, and keeps 13 s of it. As jobs, a dump would be 37,000 a second at the leader, each with two copies at once, and any stall
of the leader beyond 13 s would lose a supernova. So the host must write by itself, and one copy first.

## Which process writes

| Option | Verdict |
|---|---|
| The builder, with its LocalRings and PackDraft | The first plan. But a readout host need not have a builder, or may have four. The order and the claims would live in the readout node anyway, so every step needs a message, and either process can be out. Not built. |
| **The readout node** | Chosen. It has the rings, the hold areas, the reasons for gaps and the shared memory, and there is one for each share. Workers copy and compress. Its own thread reads only stretches that the rings lack. |

## Finding the manifests again

| Option | Verdict |
|---|---|
| By a label | A node keeps no labels in memory, so it would read every footer of 600 GB. |
| A fixed name for the nth manifest | A writer that dies while one is on its way, or whose disk is replaced, gives that name to other bytes. |
| **The share in the name's first half, and a draw and a count in the second** | Chosen. The inventory is ordered by name, so a node lists a share from memory, as a few ranges. |

Each manifest names all earlier ones. That is quadratic, but comes to 2 MB for 300 s. In return the record has 200 names and not 60,000, every manifest is a
valid end for a host that dies, and a restart reads one blob.

## Knowing that there are two copies

"Repair has nothing left to do" is also true of an empty disk. So the writer compares the names in its manifest with the names that the nodes show, and takes no
word older than a second. The same lists tell what is lost. A loss then needs no case of its own: the chain is rebuilt without those blobs, and a writer starts on it as after any
restart, and lists them as overwritten. While the rings still have a missing blob's samples it is simply made again: the same samples give the same bytes, so it keeps its name.

The copies themselves are made by repair. They have a set of their own, since repair takes its 1,024 blobs at a time in turn: a lost disk's packs would have queued
behind hours of dump, and the alarm would have stood all that time.

## Claims

As part of the Keep, a dump that begins at the ring's old end would have had half the buffer copied to the hold area at once, which is more than fits. It gets
only the room that the Keep leaves, and is copied only just before it would be overwritten. The ring's writer sees it too, so it outlasts the process.

## Speed

`bench/dump.py host --buffer 1.5 --hold 0.75 --seconds 6`: ten links of 200 MB/s, 12 GB, with 100 ordinary triggers a second and the leader killed midway. Both copies and the log share one
disk, which gave `dd` 1.4 GB/s; the first copy needs 0.77. Other work kept the 32 cores at a load of about 70. Each row is one run, so small differences mean nothing.
All three were complete and verified. The waits are the median of the seconds' p99, over only three seconds of writing.

| Writer | Readout thread | Storage thread | Before | While it writes | While it drains |
|---|---|---|---|---|---|
| The first: as fast as it can | 20% | 21% | 29 ms | 72 ms | 33 ms |
| **Paced, with frames held later, and workers that read the hold areas** | 23% | 24% | 31 ms | 52 ms | 32 ms |
| The same, and packs lent through shared memory | 5% | 12% | 37 ms | 51 ms | 34 ms |

The three changes of the second row were not measured apart. The last two came from a profile of a writer that had fallen behind, whose thread copied each sample into the hold area and out again.
The readout process takes one core in all.

At a load of 130 to 170, with builds on the same disk, three runs of each of the last two all had gaps: the ring and hold of that setting leave only 1.4 s of slack. They also showed
the cost of lending. The first manifest came 0.5 to 0.7 s late instead of 0.02 to 0.2 s, probably because the shared memory is allocated then. That is just when a dump has least time,
so lending was left out. Those runs gave the dump three appends at a time, to leave one to other packs. It now has four of five.

The final writer, with `--buffer 2 --hold 1` at a load of about 120, was complete and verified in both runs that had time to finish. Its p99 was 35, 92 and 52 ms before, while writing and while
draining, and then 26, 55 and 61 ms. **So the aim of 1.5 times is missed here,** by 2.1 to 2.6 times while it writes. How much of that is the one shared disk and the other work needs a quiet machine.

`array --hosts 40 --slower 256 --rate 2000`, at a load of 90 to 180: 100 s of 600 modules in ten racks, at 1/65,536 of the bytes. It was accepted in 0.23 s, saved 0.6 s after its end, complete,
and verified. The p99 was 112 ms before, 148 ms during and 205 ms after it, as the machine's load rose.

## Wrong guesses

- **"Rings that are older than the window have seen all its orders, so there is nothing to search for."** An outside source keeps the rings through `down`, and the orders go. A
  dump that was draining would have started again from nothing, and been saved as one gap. The orders' own memory now says since when it has heard them.
- **"A retired node that is silent has nothing,"** as for any pack. But a pack that counts as lost can come back, and a gap in a record cannot. A node that restarts
  while it passes its data on is now waited for.
- A link that leaps ahead makes all of a window answerable, as gaps. So a gap is final only once its time has come by the steady clock.

Those three were found by reading, and the rest by trial or review.

- **"A writer may wait for its own disk before it begins."** See [bug 550](bugs/550-a-search-holds-up-a-dump.md).
- **"A dump's blobs are no single copies, since they are planned."** Operators pull a disk when that count is 0. Only the alarm leaves them out now.
- **"The readout node's thread is full."** `top -H` showed the whole process on that line. The thread was at a fifth.
