# The archive's format, and `pluck archive`

## The problem

The only way off the storage nodes was to export, copy and release. That took 24 CPU-seconds for a GB and made files of 4 to 23
times the stored size, and an 8-minute run on disks that held one minute refused a third of its triggers. Every sample was expanded,
written as HDF5, read again and compared.

## Blobs go unchanged

| Option | Verdict |
|---|---|
| Rewrite by record | Not built. Estimated at 420,000 small reads a second and 53 cores at 20 kHz on the full detector. |
| Copy segment files | Not built. They hold partners' copies and orphans, and pad each write to 4 KiB. |
| **Copy the packs and pages that the log names** | Built. The checksum in the log proves each copy, so nothing is decoded. |

A volume is a contiguous stretch of pages. A catalog entry that overlaps the stretch names a page inside it, so the ordinary scan reads a volume
alone, from its last page, and the format needs no index of records. `index.hdf5` is only for people.

Single runs, on a shared machine at a load of 45 to 60, with both folders on the cluster's disk. CPU is for both copies, written and read back.

| Load | Samples | One folder over one stored copy | Command | Storage nodes | Memory |
|---|---|---|---|---|---|
| `bulk` on `deep`, measured waveforms: noisy; chirping; quiet | 1.33 GB each | 0.99 each | 0.56; 0.57; 0.53 s | 0.56; 0.57; 0.51 s | 39 MB |
| `mixed` on `wide`, 20 kHz for 6 s | 0.19 GB | 1.02 | 0.63 s | 0.60 s | 56 MB |
| `mixed` on `demo`, 100 Hz for 20 s | 0.9 MB | 0.2, since nothing is padded | 0.15 s | 0.5 s | 40 MB |
| `single` on `demo`, 2 million records | 0.22 GB | 1.00 | 2.9 s | 2.0 s | 71 MB |

So a GB of samples takes 0.8 CPU-seconds with the storage nodes' part, and 20 kHz on `wide` a fifth of a core. The waveforms compress 3.8 to 5.6 times.
For a stored GB it is 3.2 to 4.4 CPU-seconds, so data that does not compress would miss one CPU-second.

Files are written and read with `O_DIRECT`. By itself, writing, syncing and reading 1 GB took 0.20 to 0.23 CPU-seconds so, and 0.45, 0.49 and once 3.25
through the cache. It also keeps an archive from pushing everything else out of memory.

The walk fetches each page twice, once to parse it and once as bytes, since a parsed page does not keep its header's bytes. That was left, since the
profile at 20 kHz has no item over 7%.

## Damage should cost little

| Choice | Instead of | Why |
|---|---|---|
| Index entries of 48 bytes, each with a checksum | One varint index with one checksum, at about half the size | One bit would cost a file of 4 GB. It also reads with `struct` in ten lines. |
| The index at the end only | A header before each blob too | A file that is cut short loses all of its blobs in that folder. That is the price, and the second folder pays it. |
| Each file's serials for each writer in the manifest | Opening every file's index | A look-up would recall every file from tape. |
| Settings as plain JSON | The codec's bytes in hexadecimal | The manifest would change with each version of the pages. |
| Mending blob by blob | Copying the good file | Two copies that are damaged in different places still make a good one, and it is one path for every kind of damage. |

## One way to a whole volume

A first attempt, a resumed one and a later check all end in the same step: read each file of the manifest from each disk, mend, and then publish the manifest.
A resumed attempt takes over a closed file if either folder has it sound, and that step copies it to the other. So it reads those files twice, which
was accepted for having a single path. Then the run's pages are read from the cluster, and each blob that they name must be among those found sound in both.

The lock only saves work. Files have random names, are drafts until they are synced, and never replace anything but damage. The first version let a new
`index.hdf5` replace an old one, and passed the test of a frozen attempt that wakes, but only because both wrote the same bytes. Now a stale one is
deleted when an attempt starts, and none is replaced.

## Losses

The first plan was to stop before the manifest if a pack was lost, so that no supplement would be needed yet. But a pack can return between the manifest and the
leader's decision. The leader then refuses, and a manifest is never superseded, so the run could never be freed. Writing a supplement turned out to be
the same loop that proves a volume complete: whatever the walk finds missing goes into the next folder.

## Two new disks look like one

`release` takes two files with the same inode number and times for one file seen twice. Two copies that are written together on two new filesystems are just that.
So the archiver touches such a twin and looks again: through a second mount or a hard link, both change. That would pass a writable snapshot, but a snapshot has the
other folder's mark, and is refused for that.

## Where the log says a run went

| Option | Verdict |
|---|---|
| An event of the run | Finding it reads all of the run's event pages, and it goes when the log's prefix is freed. |
| A blob that each page names | One more read for each reader, and one more thing to lose. |
| **In every page's state, by pair of folders** | About 100 bytes for the usual single pair. It is capped at 16 KiB. Beyond that the pair used least lately is forgotten, since refusing would pin the disks. |

## Wrong guesses

- The test that kills the command at each step first allowed each attempt two renames, and never ended. The last steps take three, since the index is written again by each attempt.
- An empty folder at a known path was at first marked anew with a warning, as a replaced disk. A model that wrote none of the code pointed out that it is more
  likely a bare mount point, where the copy vanishes once the disk is back. It now takes `--new-folder`.
- Manifests were at first synced and read past the cache by every reader. A filesystem that has given up writing fails that sync, and is just the one that must still be read.
