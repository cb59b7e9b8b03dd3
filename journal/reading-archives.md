# Reading archives

## The problem

An archived run must read as it did before, through the cluster and from one folder with no cluster, in seven commands, the page and two
libraries. All of them reached blobs through `Client::blobs()`, a `BlobStore` with some thirty methods, of which readers used four.

## What was chosen

Those four, and `is_archived`, are now a `BlobSource`. `Client`'s reading calls moved to a base class, `Reader`, and `Archive` is a second `Reader`. Nothing that scans the
log or cuts samples knows of folders. A missing volume is a hole in the log and a lost pack, which readers could already bear.

| Question | Options | Chosen, and why |
|---|---|---|
| Which source first? | The nodes, then the folders; or the reverse | The folders. The nodes need two rounds of all of them to say `lost`, and with one node down they take 30 s and do not say it. |
| A run is archived under a reader | Fail with "read it again"; or fall through | A read that the nodes fail is held until the leader has said whether the run is archived now, for 2 s at most. |
| Which head, through the cluster? | The volume's last page; or the cluster's | The cluster's. `explain` reads pages after a run's end, and a resumed export compares heads. Runs whose log is freed will need the other. |
| Finding a blob in a file | Load whole indexes; or search them on disk | On disk, in blocks of 128 entries. By estimate a ten-minute volume of `full` has ten million entries, 480 MB, and a scan takes from all its files in turn. |
| Telling histories apart | By the era in the name; or by lineage | One run may span eras, and two histories may share their first volumes. So the last page of each era's last volume is read, only if there are several eras, and its lineage says which volumes come before it. |
| The index's compression | HDF5's filters; or whole chunks, shuffled as they are filled and deflated by ISA-L | The latter. It is the same format, so stock h5py reads it. The two were not timed against each other. A million records take 6.7 MB. |
| `pluck runs` | Read each run's events; or look back from the next start in steps that grow fourfold | The latter, for all runs in the same scans. A month's run may have dead time in millions of pages. |

## What went wrong

- **A damaged pack has to be lost before its record begins,** since a record's gaps are printed first. Storage nodes give up a copy that fails, so a
  second attempt finds the index gone. A folder forgets nothing and gives nothing up. So after the first damage a reader checks each pack whole before it
  returns any part. `verify`, and the repeat of an export with losses, do so from the start. Without that, `verify` named the record in a fault but
  not under `lost`, which a cluster test found.
- **The last page was a single point of failure,** since a scan cannot begin at a lost head. The reader now steps back to the newest sound page, and the
  manifest supplies the run's end.
- **Eight takeovers in missing volumes would have hidden earlier volumes.** A catalog entry lists eight epochs, and the search for a page by number stops there.
  Volumes have only committed pages, so a folder ignores the lower bound of a search.
- **`Candidate` was also a type of the leader's.** The tests passed until a rebase changed which destructor the linker kept, and then every `--archive`
  command crashed. `scripts/lint` has a check for that, which had not been run.

## Speed

From `scripts/time_reading.py` on the `demo` profile, on a 32-core virtual machine that other work kept at a load of 35 to 60. Each cell has the least and the most of three
times in seconds, with `--json`. The columns were measured one after another, and the script checks that every answer but those of `runs` and `verify` is the same in all three.
`export` takes the first 50,000 records.

| 20 small records | Stored | Archived, through the cluster | `--archive` |
|---|---|---|---|
| runs | 0.029 to 0.040 | 0.024 to 0.030 | 0.012 to 0.034 |
| list | 0.029 to 0.035 | 0.021 to 0.035 | 0.015 to 0.031 |
| get one | 0.029 to 0.040 | 0.024 to 0.031 | 0.014 to 0.026 |
| get all | 0.033 to 0.053 | 0.036 to 0.044 | 0.020 to 0.029 |
| replay | 0.027 to 0.034 | 0.028 to 0.029 | 0.015 to 0.019 |
| livetime | 0.029 to 0.045 | 0.026 to 0.034 | 0.014 to 0.018 |
| verify | 0.068 to 0.091 | 0.053 to 0.077 | 0.037 to 0.053 |
| export | 0.649 to 0.833 | 0.721 to 0.859 | 0.840 to 0.871 |
| runs() | 0.010 to 0.012 | 0.011 to 0.023 | 0.000 to 0.001 |
| records() | 0.012 to 0.016 | 0.015 to 0.018 | 0.001 to 0.001 |
| waveforms() of one | 0.008 to 0.013 | 0.012 to 0.032 | 0.000 to 0.001 |
| waveforms() | 0.023 to 0.024 | 0.017 to 0.026 | 0.003 to 0.006 |

| A million small ones | Stored | Archived, through the cluster | `--archive` |
|---|---|---|---|
| runs | 0.038 to 0.044 | 0.018 to 0.030 | 0.013 to 0.014 |
| list | 1.366 to 1.369 | 0.548 to 0.823 | 0.856 to 1.095 |
| get one | 0.029 to 0.031 | 0.020 to 0.028 | 0.016 to 0.017 |
| get all | 4.427 to 6.130 | 3.374 to 4.014 | 4.339 to 4.768 |
| replay | 0.650 to 0.898 | 0.828 to 0.870 | 0.889 to 0.919 |
| livetime | 0.022 to 0.028 | 0.031 to 0.033 | 0.017 to 0.030 |
| verify | 0.987 to 1.912 | 1.075 to 1.147 | 1.810 to 1.871 |
| export | 6.174 to 7.739 | 4.503 to 7.065 | 5.420 to 9.377 |
| runs() | 0.014 to 0.019 | 0.012 to 0.016 | 0.000 to 0.001 |
| records() | 2.975 to 3.850 | 2.459 to 3.980 | 2.044 to 2.238 |
| waveforms() of one | 0.010 to 0.015 | 0.011 to 0.013 | 0.001 to 0.001 |
| waveforms() | 9.638 to 10.341 | 7.779 to 8.873 | 4.288 to 7.690 |

| 40 large ones | Stored | Archived, through the cluster | `--archive` |
|---|---|---|---|
| runs | 0.025 to 0.034 | 0.038 to 0.080 | 0.013 to 0.016 |
| list | 0.026 to 0.027 | 0.030 to 0.044 | 0.013 to 0.019 |
| get one | 0.095 to 0.151 | 0.123 to 0.141 | 0.107 to 0.132 |
| get all | 2.803 to 3.233 | 3.147 to 3.330 | 2.616 to 3.314 |
| replay | 0.030 to 0.038 | 0.030 to 0.035 | 0.021 to 0.029 |
| livetime | 0.027 to 0.031 | 0.027 to 0.029 | 0.016 to 0.018 |
| verify | 1.555 to 1.692 | 0.923 to 2.212 | 0.961 to 1.123 |
| export | 1.541 to 1.941 | 1.457 to 1.638 | 1.917 to 2.270 |
| runs() | 0.013 to 0.019 | 0.015 to 0.027 | 0.001 to 0.001 |
| records() | 0.019 to 0.032 | 0.010 to 0.045 | 0.003 to 0.004 |
| waveforms() of one | 0.038 to 0.080 | 0.027 to 0.046 | 0.033 to 0.036 |
| waveforms() | 0.881 to 1.048 | 0.561 to 0.934 | 0.674 to 0.983 |

I expected the folders' blocking reads, one at a time, to lose to the storage nodes' parallel ones. On this disk they do not, beyond the noise: both are bound by the reader's own thread. The
widest gap was `verify --archive` of the million, against the same through the cluster. Timed alternately it was gone: 2.6 to 3.0 s against 2.6 to 3.3 s. So nothing was tuned.

With the files dropped from the cache, at a load of 70, all 40 large records took 1.7 to 2.6 s against 1.2 to 1.5 s, and one of them 0.12 to 0.14 s against 0.06 to 0.11 s. `list` and `verify` showed no
difference. The next thing to try is `posix_fadvise` as each read is queued, measured on a network mount, where it should matter most.
