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
restart. It finds the samples in the rings, or lists them as overwritten.

The copies themselves are made by repair. They have a set of their own, since repair takes its 1,024 blobs at a time in turn: a lost disk's packs would have queued
behind hours of dump, and the alarm would have stood all that time.

## Claims

As part of the Keep, a dump that begins at the ring's old end would have had half the buffer copied to the hold area at once, which is more than fits. It gets
only the room that the Keep leaves, and is copied only at the buffer's age. The ring's writer sees it too, so it outlasts the process.

## Wrong guesses

- **"Rings that are older than the window have seen all its orders, so there is nothing to search for."** An outside source keeps the rings through `down`, and the orders go. A
  dump that was draining would have started again from nothing, and been saved as one gap. The search is now left out only while the rings still have the window's beginning.
- **"A retired node that is silent has nothing,"** as for any pack. But a pack that counts as lost can come back, and a gap in a record cannot. A node that restarts
  while it passes its data on is now waited for.
- A link that leaps ahead makes all of a window answerable, as gaps. So a gap is final only once its time has come by the steady clock.

All three were found by reading.
