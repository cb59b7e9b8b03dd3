# Reading and archiving dumps

## The problem

A reader held the index of every pack that a record names, and a dump of `full` has millions. Readers, exports and the archive also took it for granted that a record is saved
among its run's pages, and that a stopped run gains none. A dump is saved hours later, when the page that accepted it may be on tape.

Only the chosen options were built, unless numbers are given.

## Samples

| Option | Verdict |
|---|---|
| Narrow `Record::packs` by the excerpt, in the scan | Enough for a short stretch, but a whole export or `verify` would hold all the names. |
| A second reader for dumps | It would repeat the cutting, the cache and the handling of lost packs. |
| **Cut the excerpt into ordinary records of 24 MiB, and join them again for the sink** | Every sink works unchanged. A lost manifest is named as a pack of its cell, and so needs no rule of its own. |

Sinks print `complete` before the samples, so lost packs must be known first. That costs a pass over the excerpt's indexes. Those who want only a header skip it beyond 4 GiB.

JSON and tables go link after link. With ten links in a piece that would read a dump ten times, or need a spool of 200 GB. So the writer gives each piece one link.

## Finding the record

The page with the record repeats the decision and the run's start, and its catalog entry says that it saves trigger 0. A scan looks for dumps only when the log has left a doubt: a hole,
an archive that ends early, or a dump that is neither open nor found saved. So other records cost nothing more. The search goes the way that a dump does, from the state to the log to the archive, and cannot miss one that moves meanwhile.

A dump's volume has the pages of its record, but is left out of the bisection by pages, and frees none. The count of a run whose log is freed has the page as of which it was taken, and later dumps are added to it.

## Exports and followers

| Option | Verdict |
|---|---|
| Stop at the dump, as at any unsaved trigger | A followed export would stand still for hours, just when its records are wanted. |
| Keep a file's index free for it | The manifest lists files by position, and programs follow that list. |
| **Cut the files round its number, and append its file later** | The manifest lists it as awaited, and is not `finished` before, so no release can pass. |

Python could raise at a dump that does not fit, but that would end every online filter at the supernova. It warns, goes on, and raises at the end, as it does for lost data.

## The archive

The dealing archiver held every pack's name. It now deals 262,144 at a time, in the order of time so that each batch lies on all hosts. That path was run once with batches of 4, and never at its real size.
A dump's shares take two of a host's three places, so later volumes pass it. If a manifest is lost nobody knows what it names, so all names of the volume are spared.

## The alarm

"No room for 100 s" would stand for ever on nearly every simulated cluster. A threshold that follows from the disks' size says nothing where they are too small, which is the case that matters.
So the length is a setting, and its default is 100 s for real links.

## Times

5 s of `demo`, 1.5 GB, from memory, at a load of 60 to 120. Each figure is of three runs.

| What | First | Cause | Then |
|---|---|---|---|
| Python's `stretches()` of 0.1 s, from the nodes | 6.3 to 7.7 s | A connection and a cache for each stretch, and pieces of 0.25 s | 1.5 to 1.6 s with one stream. The two were not timed alternately. |
| `verify --archive`, timed alternately | 3.9 to 6.3 s, 3.1 to 3.5 s of CPU, 1 GB | A part was a module, and each checked whole packs of many modules | 2.0 to 2.5 s, 1.6 to 1.7 s of CPU, 250 MB, with a part for each readout node and stretch |

`get --json` took 304 MB for 1.5 GB, and 323 MB for 4.4 GB. Nothing larger was read. The slowest interface is now the export, since one process writes the dump's file: 0.5 GB/s, or 0.2 as tables. That is a day or more for `full`.

## Wrong guesses

- A flag that was bound to an optional value set it to false when it was not given, so the first `list` left every dump out.
- The plan was that a lone volume of dumps fails `verify`, as any lone volume does. But that folder is what gets sent to other sites, so it is checked by itself.
