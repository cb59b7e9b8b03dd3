# Times of the interfaces

These were measured as each interface was built, on busy machines, and not again on the final code. They show only the order of magnitude.

## Searches

These times are from `scripts/time_analysis.py`, on the `demo` profile and a 32-core virtual machine that other work kept at a load of 30 to 60.

| With `--json`, in seconds | A million small records: stored | `--archive` | 40 records of 29 MB: stored | `--archive` |
|---|---|---|---|---|
| `get` of one link | 0.03 to 0.04 | 0.02 to 0.03 | 0.02 to 0.03 | 0.01 |
| `get` of 1 ms | 0.04 to 0.05 | 0.02 to 0.03 | 0.06 to 0.07 | 0.04 to 0.07 |
| `list --at`, across a few runs | 0.06 to 0.07 | 0.01 to 0.02 | 0.06 to 0.08 | 0.02 to 0.03 |
| `list --decisions` | 1.3 to 1.5 | 0.7 to 1.3 | 0.03 to 0.04 | 0.02 |
| `list --incomplete` | 0.7 | 0.4 | 0.04 | 0.02 to 0.03 |
| `list --triggers-from`, of every tenth | 0.5 | 0.3 to 0.4 | 0.03 | 0.02 |

## Python

From `scripts/time_python.py`, on the `demo` profile, and a shared 32-core virtual machine at a load average of about 40.
The run has a million small records, each of 10 links with 5 samples, and 20 large ones of 29 MB.

| Call | Takes |
|---|---|
| `submit()` of one decision, until it is saved | 14 ms |
| `send()` in batches of 1,000, with making the decisions and reading their outcomes | 5.4 µs of CPU for each |
| One record's waveforms, by trigger number | 17 ms |
| The same by key alone, which scans the run's log | 0.24 s |
| `records()` | 400,000 a second |
| `waveforms()` of small records | 82,000 a second with `raw`, 57,000 with `array` |
| `waveforms()` of large records | 0.9 GB/s |

On the same machine, partly from `scripts/time_analysis.py`:

| Call | Takes |
|---|---|
| A record of 850 MB: whole; one module of it; 10 ms of all its links | 1.6 s; 0.04 s; 0.12 s |
| `records(None, Query(at=…))` across 300 runs | 0.2 s |
| `follow_records()`, `follow_waveforms()` of small records | 220,000 and 95,000 a second |
| From a decision's `saved` until a follower has its record | 9 ms, and at most 50 ms in 30 tries |
| `status()`, `livetime()` | 40 ms, 15 ms |

## Exports

Measured with default options on a 32-core virtual machine that other work kept at a load of 35 to 110. The cluster ran on
it too, and shared its disk, to which `fio` wrote 0.9 to 1.5 GB/s with `O_DIRECT`. Times include checksums and syncs.

| Run | Files | `export` | Largest process |
|---|---|---|---|
| 10,000 records of 400 kB | 16, with 4.0 GB | 4.4 to 5.5 s, about 0.8 GB/s | 140 MB |
| One record of 5 GB, 1.9 GB of it missing | 1 | 8.9 to 9.4 s, 0.55 GB/s | 170 MB |

Small records are limited by the HDF5 library, which takes about 0.2 ms of CPU time and 2.4 kB for a record of 10 links,
in a process of 30 MB. `release` takes about 17 µs for each fragment. More `--jobs` help if there are cores.

Tables, from `scripts/time_analysis.py` at a load of 30 to 60. The h5py times are those of the example's reader, with opening the files.

| Run | Tables | One stored copy | `export` | h5py finds a time | h5py reads all |
|---|---|---|---|---|---|
| A million records of 10 links with 5 samples | 44 MB | 100 MB | 3.3 to 4.0 s | 20 ms; 13 to 51 ms | 80,000 to 170,000 a second |
| 40 records of 29 MB | 428 MB | 458 MB | 1.8 to 2.0 s | 17 to 49 ms | 0.2 GB/s |

On measured waveforms, tables take 1.0 to 1.3 times the room of one stored copy.

## Archiving by hand

Measured on a 32-core virtual machine that other work kept at a load of 50, with both folders on the cluster's own disk.
Times are for both copies, written and read back. The loads were `pluck bench -c pluck.toml` on these profiles.

| Run | Samples | One stored copy | One folder | Wall time | CPU: the command, and the storage nodes | Memory |
|---|---|---|---|---|---|---|
| `bulk` on `deep`, noisy measured waveforms | 1.34 GB | 356 MB | 352 MB | 1.7 s | 0.56 s, 0.56 s | 39 MB |
| The same, quiet ones | 1.33 GB | 240 MB | 237 MB | 1.4 s | 0.53 s, 0.51 s | 39 MB |
| `mixed` on `wide`, 20 kHz for 6 s | 0.19 GB | 95 MB | 98 MB | 1.1 s | 0.63 s, 0.60 s | 56 MB |
| `single` on `demo`, 2 million records | 0.22 GB | 216 MB | 216 MB | 4.3 s | 2.9 s, 2.0 s | 71 MB |

Memory does not grow with the samples. It takes a few bits for each pack of the run, and about 200 MB for the indexes of
files that have a million packs.

## Reading an archive

Reading a folder on a local disk is about as fast as reading the storage nodes. These times are from `scripts/time_reading.py`, on a 32-core virtual machine that other work kept at a load of 35 to 60.

| With `--json` | A million small records: stored | `--archive` | 40 records of 29 MB: stored | `--archive` |
|---|---|---|---|---|
| `runs`, `livetime` | 0.02 to 0.04 s | 0.01 to 0.03 s | 0.03 s | 0.01 to 0.02 s |
| `list` | 1.4 s | 0.9 to 1.1 s | 0.03 s | 0.01 to 0.02 s |
| `get` of one | 0.03 s | 0.02 s | 0.10 to 0.15 s | 0.11 to 0.13 s |
| `get` of all | 4.4 to 6.1 s | 4.3 to 4.8 s | 2.8 to 3.2 s | 2.6 to 3.3 s |
| `verify` | 1.0 to 1.9 s | 1.8 to 1.9 s | 1.6 to 1.7 s | 1.0 to 1.1 s |
| `export`, of 50,000 at most | 6.2 to 7.7 s | 5.4 to 9.4 s | 1.5 to 1.9 s | 1.9 to 2.3 s |
| Python's `waveforms()` of all | 9.6 to 10.3 s | 4.3 to 7.7 s | 0.9 to 1.0 s | 0.7 to 1.0 s |

## Reading a dump

These times are from `scripts/time_dumps.py`, for 5 s of the `demo` profile, which is 1.5 GB. All files were in memory, on a 32-core virtual machine that other work kept at a load of 60 to 120.

| In seconds | Stored | `--archive` |
|---|---|---|
| `get --json` of one link; of 10 ms of all links | 0.03 to 0.04; 0.2 to 0.4 | 0.02 to 0.09; 0.2 to 0.7 |
| `get --json` of all, in a process of about 300 MB | 2.9 to 3.4 | 3.3 to 5.6 |
| `export` of all; as tables | 3.0 to 3.4; 6.3 to 7.1 | 6.0 to 6.2; 10.6 to 11.9 |
| `verify` | 1.0 to 1.2 | 1.5 to 2.0 |
| Python's `stretches()` of 0.1 s | 1.5 to 1.6 | 1.7 to 2.1 |

## The monitor

Measured with `curl` on a 32-core virtual machine that was shared and overloaded.

| What | 15 readout nodes, a run of 1.15 million records | 1,500 readout nodes, idle |
|---|---|---|
| The monitor's processor time | Under 0.01 cores at 18 kHz | 0.04 cores |
| The page's status, each second | 23 kB, 2 ms | 29 kB, 2 to 5 ms |
| `/metrics` | 63 kB, 3 ms | 1.3 MB, 40 to 50 ms |
| A search by number or time, or for the newest | 16 to 27 ms; 40 ms once it is not the latest run | |
| A search for a key that no record has | 0.5 to 0.6 s | |
| A picture | 22 ms for a track in 5 modules | 0.3 to 0.4 s for the first 128 MiB of a 240 MB record |

| What | Small | Large |
|---|---|---|
| `pluck history` | 20 ms for 2 entries | 0.08 s for 10,000. It takes 1 s more if a node with a copy is silent. |
| `pluck livetime --intervals`, with 600 modules | 43 ms for none | 0.7 s for 5,400 intervals, as without the option |
| A search across runs | 0.06 s for the newest | 0.16 s for a time among 200 short runs. One for a key gets through 60 runs a second. |
| The page's status, with 600 modules and 800 nodes | | 88 kB, 7 ms, and 5% of a core in the browser |
