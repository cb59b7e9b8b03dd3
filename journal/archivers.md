# Archivers

## The problem

`pluck archive` frees a stopped run from one machine. A run of a month needs that done while it goes on, by all storage hosts, with
nobody watching, on mounts that fill, vanish and hang.

## File work in processes

| Option | Verdict |
|---|---|
| Threads in the archiver | Not built. No signal ends a thread that writes to a frozen filesystem, so the process would keep its lock and port, and `down` and the next `up` would fail. The HDF5 library also takes one thread, and does not recover from a failed write. |
| **A process for each task** | Built. The node is a `Machine` that never touches a folder, so the simulator runs it. A worker has no lock, port or badge, and is killed or left behind. Its memory goes with it. |

The node stops starting workers once 16 killed ones have not ended. The configuration resolves every other folder's symbolic links, which
for these two would have made every command hang with the mount, so their paths are taken as written.

## Fencing a frozen archiver

Abandoned attempts must be deleted, or a folder that is nearly full never recovers. But an archiver that wakes after its files were deleted could
publish a manifest that lists them, and a manifest is never superseded.

| Option | Verdict |
|---|---|
| Locks | A frozen holder keeps its lock, and many mounts have none. |
| Take over the earlier files, as `pluck archive` does | One host would read back what all had written. It is kept for a volume that has begun under its real name. |
| Draft manifests as tokens, deleted by the successor | It depends on fresh listings of a folder, which NFS caches. |
| **A folder for each attempt, renamed when whole** | Built. The successor renames earlier ones away first, and the server orders the two renames. It needs a filesystem that renames folders, and a failed attempt is done again from the start. |

## Dealing

A volume goes to one host for each GB, those that store most of it. Each pack goes to the less loaded of its holders among them, or
else to the least loaded. A share is at most one file. A share's patience doubles with each host that it goes to, since the sync of a large
file shows no progress, and a fixed 10 s could then fail for ever. Archivers are connected only while one waits for another.

## Cost

From `bench/archive-cost.py`, on one 32-core virtual machine that other work kept at a load of 30 to 50. The storage nodes and both
folders shared its one disk. Each row is one run without the archive and one with it, so small differences mean nothing.

| Load | Samples | One folder over one stored copy | Archivers' CPU | Storage nodes' CPU: off, on | p99: off, on |
|---|---|---|---|---|---|
| `mixed` on `wide`, 20 kHz for 12 s, volumes of 5 s | 0.37 GB | 0.96 | 1.7 s | 8.7, 11.0 s | 38, 47 ms |
| `bulk` on `deep`, measured waveforms, overloaded | 25.6 GB (16.9 without) | 1.00 | 11.2 s | 8.1, 18.4 s | |
| The same on five hosts at 320 MB/s, volumes of 3 s | 3.2 GB | 0.98 | 3.0 s | 9.9, 13.4 s | 63, 102 ms |
| Again | 3.2 GB | 0.98 | 2.8 s | 12.7, 12.7 s | 53, 94 ms |
| Again, with a folder away until the end | 3.2 GB | 0.98 | 3.6 s | 11.8, 13.4 s | 59, 535 ms |

So 20 kHz costs a third of a core, and a GB of samples 0.7 CPU-seconds in large volumes and 0.9 to 2 in volumes of 250 MB. After the outage
10 s of data took 6 s. The p99 is 1.2 to 1.8 times that without the archive. The archive doubles the shared disk's writes, which is the likely
cause, but that was not shown, and the 535 ms was not explained. Folders on disks of their own were not measured.

One volume of 2.3 GB went to two hosts, in files of 1.14 GB each, and took 7 s. 600 modules at 200 kHz could not be measured: at a load of 120
the machine refused 93% of the triggers with or without the archive.

## The soak

`bench/archive-soak.py --quota-mb 60 --seed 226676`, once, at a load of 30 to 200. At 20 kHz the busiest node wrote its quota in 39 s, and did so 20 times,
with 16 nodes killed or paused, an outage of each folder, a corrupted copy and a cold start. Each folder alone had all 16,065,952 saved records, in 569 volumes, with every
sample right. 12,819 decisions were refused and 56,079 records had gaps, none of them more than 3 s from a fault.

| From the fifth filling on | Was |
|---|---|
| The lag, between faults | 0.9 to 3.0 s |
| The fullest node | 15 to 27 MB |
| A lookup | 56 to 303 ms, with no trend |
| All nodes' memory together | 182 MB after the cold start, and 227 to 242 MB from the fifteenth. It rose by 30 MB at once when the machine's load did, and by about 2 MB a filling otherwise. So it is not shown to be flat. |

A run of c0bce061 with no faults then looked at each role: 20 kHz of `pluck pulse` for 17 minutes, which is 20 million records, with quotas of 100 MB and a load of 40 to 100.
The growth is etcd's, from 61 MB for its three members to 75 in the first seven minutes, and 76 at the end. The trigger nodes rose from 32 to 42 MB as the machine got busy, and fell to 41.
No other role moved by more than 4 MB, and the cluster's folders stayed between 143 and 168 MB.

## Wrong guesses

- The first end-to-end trial failed for every volume: the manifest was read back from the volume's real name, which it did not have yet.
- The step that reads files back first made its folder, as mending needs. So a woken archiver's share, whose packs were freed by then, brought
  its attempt's folder back, empty. One run in ten of the test of a freeze showed it.
- A soak cannot run on freed packs alone. At 2 kHz the log by itself filled 24 MB in 75 s.
- The alarm `disk_filling` would have stood for ever on disks that hold minutes. It is now kept back while the archive keeps up.
- Each volume's index first was to have the whole run's live time, which means reading all earlier volumes. It has its own stretch.
  In a soak with a cold start and two outages, the volumes' figures added up to the run's to the nanosecond.
