# Export: the HDF5 library, or our own encoder

All figures are from a shared 32-core machine with a load average of 35 to 220, so differences under about 20% mean nothing.

## Small records, through the library

The interface fixes a group for each record and a dataset for each link, so a million records are 10 to 35 million HDF5
objects. A stand-alone program wrote 2,000 records of 11 attributes and 35 datasets of 40 bytes with HDF5 1.10.8, once for
each set of options:

| Options | CPU µs a record | Bytes a record |
|---|---|---|
| Defaults | 693 | 15,695 |
| Compact datasets | 649 | 15,689 |
| Format 1.8 | 620 | 15,524 |
| Format 1.10 | 640 | 15,524 |
| Format 1.8, compact datasets | 553 | 15,517 |
| and no times, smallest dataset headers | 638 | 9,096 |
| and attributes in the group's header (A) | 622 | 7,413 |
| A, 256 KiB metadata cache | 563 | 7,414 |
| A, links in the group's header (B) | 688 | 6,960 |
| B, 256 KiB cache | 640 | 6,959 |
| B, 64 MiB cache | 1,067 | 6,960 |
| B, evict on close | 571 | 6,960 |
| B, 256 KiB cache, file built in memory | 918 | 6,959 |
| B, 256 KiB cache, 64 KiB blocks | 596 | 6,959 |
| The same, contiguous datasets | 782 | 7,459 |

The guess was that some option would give a factor of two or more. None did: they halve the file, and the time stays near
15 µs an object. A profile of the real export is flat, with 8% in the kernel and no function above 3.1%. Export first used A
with a 1 MiB cache.

That leaves parallel writers. The library holds one lock for every call, so they are processes. One wrote 2,500 records of
10 links a second, and 16 wrote 33,000. The default limit of 250,000 fragments a file exists so that a modest run has enough
files to keep them busy.

That is 0.11 GB/s, far from half the disk's speed, with the library's CPU time as the bottleneck. Half of a 1.1 GB/s disk
would have taken some 70 cores.

Processes also contain the library's failures. Its state is not used again after a failed write, and a damaged file that
crashes it ends only a worker.

## Small records, encoded directly (f92efe8, taken back)

Encoding the format had been rejected, because these files become the only copy of the data. But `release` already reads
every object back before it deletes anything. With the library as that reader and our own code as the writer, the check
has two independent implementations where it had one.

The writer uses a small subset of format 1.8: version 2 object headers, contiguous datasets, links in a group's header up
to 128 members and a symbol table beyond, and the global heap for strings. Each object is written once, when it is left.
An attribute of over 60 kB needs a fractal heap, so those rare tables of gaps are added by the library afterwards.

| | The library | Directly |
|---|---|---|
| One module, 44 bytes of samples: CPU µs a record | 477 | 14, and 11 after copying fields with `memmove` |
| The same: bytes a record | 3,064 | 1,800 |
| 500,000 records of 3.6 modules: CPU s | 588 | 35 |

`pluck export --run 1 DIR 10000001-13000000`, from the run of 58 million [records](long-runs.md), wrote 5.4 GB in 9.2 s,
and another 3 million in 8.4 s. That is 0.59 and 0.65 GB/s. `fio` (3 GB, direct, 16 deep) wrote 0.57 GB/s
just before and 0.54 just after, at a load average of 180. That met the target on that shared disk. It was not measured
on a quiet one. By processor time, 16 workers would reach 2.6 GB/s, which is computed.

The profile is flat again: the format's checksum was 10%, and cutting samples 5%.

HDF5 1.10.8 reads the files in the tests, through h5py too. By a script, h5py also copied objects out of them, and added and
deleted members and attributes. `h5dump` and `h5ls` of HDF5 2.2.0 read small and full-detector records, and a
table of gaps.

**It was taken back, and the target stands as missed on small records.** The encoder was 500 lines that redo a
well-kept library for speed alone, and the project gains speed only within the use of such libraries. The files become the only
copy of the data, and must open in every reader for decades. The price is high: through the library, following `mixed` at 20 kHz
takes about 24 cores, computed from the table above. A layout with fewer objects would be the better remedy, but the
interface fixes this one.

**`release` is slower still:** 1,249 s of CPU time for two copies of those 500,000 records, or 34 µs for each dataset.
It now decodes only the first of two files with the same SHA-256, which halves that. Comparing bytes with a second encoding
would be some thirty times faster, and was not built.

## Small records, through the library again

The flat profile had hidden something that a profile with callers showed: 28% went to evicting objects from the metadata
cache, 14% to giving a group of over 8 links an index, and about 12% to growing its header. A 1 MiB cache counts the
objects' size on disk, and in memory they are presumably too many for the processor's cache. Each figure is the median of three
real exports to tmpfs, in CPU seconds, at a load average of about 60.

| Options | 25,000 records of 10 links | 1,000 of 120 | 100 of 1,500 |
|---|---|---|---|
| As before | 12.0 (76 MB) | 2.5 | 3.2 |
| Up to 64 links in a header that is reserved whole, 1 MiB cache | 8.0 (54 MB) | 2.6 | 3.1 |
| The same, 256 KiB | 7.9 | 2.6 | 2.9 |
| The same, 128 KiB (chosen) | 7.1 | 2.3 | 3.0 |
| The same, 64 KiB | 7.4 (92 MB) | 2.3 | 2.7 |
| Up to 256 links, 128 KiB | 7.5 | 2.1 | 3.2 |

The first trial had found nothing in compact links because it did not reserve the header; only both together help.
Evicting on close cost half as much again. Unlimited free lists and larger metadata blocks changed nothing.

A small cache has a price: the heap that holds the strings is not reused once it has been evicted, so a record that fills
the cache starts another 4 kB. That made files pass `--file-size` by 1.5%, until the estimate allowed for it.

Side by side with 0.1.0, three times, 50,000 records of 10 links took 9.6 to 11.2 s against 17.3 to 18.5, and 107 MB against
153. Records of 30 links took 10.0 s against 15.1. Counted in bytes of file a second, the gain is only a quarter, so **the target
stays missed**. Following 20 kHz of 10 links takes about 4 cores, computed.

`release` gained nothing that could be told from noise: 9.6 and 11.0 s against 10.1 and 11.6, for 600,000 fragments. 62% of it is `H5Dopen2`.

## Against the libraries' documentation

- A string read from an attribute was freed with `H5free_memory`. The manual names `H5Dvlen_reclaim`.
- `H5Sextent_equal` also compares maximum sizes, which are not part of the layout. The comparer now reads the sizes.
- Any call of the library clears its error stack, and a dataspace was closed between a failed `H5Dcreate2` and the
  reading of its error. It now outlives the check.
- Results of calls that only set a property are not checked. A breakpoint on the library's report of a failed call was never
  reached while the unit tests wrote and compared their files.
- The pybind11 module agrees with the pages on exceptions and on the interpreter's lock. But the library's test for an
  iterable calls `__iter__` and clears any error, so a query whose triggers could be iterated only once selected nothing.
- simdjson lets a value be read once. A `modules` string with a bad escape was read again as a list, and got the wrong message.

## Large records

`fio` wrote 0.9 to 1.5 GB/s to the disk with `O_DIRECT`, and 0.29 GB/s from one thread through the page cache.

| Variant | 4 GB in 16 files | One record of 5 GB |
|---|---|---|
| As built: SHA-256 while the file is synced | 4.4 to 5.5 s | 8.9 to 9.4 s |
| One worker | 16.4 s | |
| Starting writeback every 50 ms | 6.6, 6.7 s | 10.4 s |
| XXH3 for SHA-256 | 4.8, 5.2 s | 6.3, 11.7 s |
| Both | 5.1, 6.4 s | 7.7, 7.8 s |

Many files reach about 60% of the disk. A single record has one writer, and its checksum cannot start until it is written,
so it reaches about 45%. Early writeback was expected to help and did not. XXH3 saves 2.3 s of CPU time on the single record
and nothing measurable on many files, so the checksum stays one that `sha256sum` can check.

A large record is read in slices of time, as `verify` reads it, and each slice goes to its rows of each dataset. Read link
by link, every piece of a pack would be fetched once for each link.

## Linking

Debian's shared HDF5 has 36 lines of `ldd`, with curl among them, and every node would load them all. Linked statically
it adds 52 kB of relocated data to a process. Over 400 starts of `pluck --version` each, page faults rose from 442 to 477
with the three new commands, and CPU time did not change measurably (7.9 and 9.3 ms before, 9.4 and 8.9 ms after). Loading
it lazily would save those pages, but needs a second file beside a binary that must stay relocatable, and was not tried.

## What release trusts

A checksum shows only that a file is what export wrote. So `RecordLayout` tells the stored records to an `ObjectTree`, which
either writes them or compares them with a file, and release fails on any difference. A mistake in the layout itself would
pass that, so the cluster tests read exports with h5py and compare them with `get` and the simulated values.

It trusted three more things that it should not have. A cluster test of each ended in "It is released" before its fix.

| It took | But | Now |
|---|---|---|
| Another device number for another file | A second mount of one folder has one, as an overlay showed | A new file in one folder must not appear in the other |
| EROFS from `fsync` for read-only media | ext4 answers 0 when it is merely read-only, and EROFS when it has aborted. Dirty pages outlive the advice to drop them, so the checksum would come from memory. The test injects the error. | It is a failure |
| A successful `fsync` for a disk | tmpfs always succeeds | Refused, unless the storage nodes are in memory too |

The new file cannot be made in two read-only mounts, so those still passed for two copies. There were two remedies:

| Option | Lines | Finds | Price |
|---|---|---|---|
| Follow each file through the mount table and `/sys` to what holds it | About 280; drafted, never run | Overlays with `metacopy` too, and memory beneath a mount | A parser for each kind of mount. In a container, or with a server under two names, it still needs the other option. |
| Compare inode numbers and change times (chosen) | 10 | Every mount that passes both on, and snapshots on the same disk | Refuses a clone on another disk, though that is a real copy |

That price had ruled out the second at first. But a wrong refusal costs a `touch` or a `cp`, and a wrong release costs the run.
Modification times would not do, since `cp -a` to two new disks can repeat both them and the inode numbers.

Change times were not enough either. Two exports to new ext4 disks had the same inode numbers, and one `chmod -R` over both gave them the same
change times, so two real copies were refused in 2 tries of 2. Files whose times of birth differ now count as two. Where either mount
does not tell that time, the refusal stands.
