# Trial of the archive

A model that wrote none of the archive tried `pluck archive` and its readers against the manual. It ran 31 stories on real
processes, one small cluster at a time, on a machine at a load of 50 to 90. Both folders were always on one filesystem.
The measure was the output and exit status of `get --json`, mostly with `list`, `replay` and `livetime` too: before the archive,
then through the cluster and from each folder alone, followed by `verify`.

No sample was lost or changed. The finds are false reports, one refusal to read, and one missing guard. They are given as they were
in the build that was tried; no fix was tried.

## Finds

| | Kind | Steps | Result |
|---|---|---|---|
| 1 | Wrong answer | Back up, release run 1, archive it (log only), restore, and archive it again. The packs go into a supplement, and the run is freed. | `get --archive` says of either folder that the run "has been released", and `runs --archive` agrees. `verify --archive` passes. The cluster reads the samples. |
| 2 | Wrong answer | Archive a run with a lost pack and page, bring them back, and repeat. Take the supplement out of one folder. | `verify` passes, although a record's samples have one copy. |
| 3 | Wrong answer | As in 2, but move the supplement out of both folders, and repeat the command without `--accept-losses`. | It exits with 0, calls the samples lost, and writes another `supplement-1` that says so. If the first had only a pack, it writes nothing, but still exits with 0. |
| 4 | Wrong answer | After 3, put the true supplement back into one folder, and repeat the command. | "Both folders hold run 1", and `verify` passes. The other folder still lacks the samples. |
| 5 | Risk of loss | Give the `blobs/` folders of two storage nodes as the two folders. | The run is freed. The manual's steps for a restore or a new beginning would then delete both copies. `release` accepts exports there too. |
| 6 | Not mended | Archive to A and B, restore, archive to C and D, then to A and C. Damage a pack in A, and repeat. | "No folder has a good copy", although C has that pack in a file of another name, and readers use it. |
| 7 | Small | Rename a volume's folder in both `run-…` folders. | The cluster and `archive` call the volume missing. |
| 8 | Small | `verify` through the cluster, with 152 files in each folder and `ulimit -n 80`. | Sound packs have "no good copy", and the cause is not named. It passes from 128 up. With 80 it fails on the stored run too, but names the cause. |
| 9 | Wording | `release` an archived run. | "Run 2 was released before." |
| 10 | Wording | `runs --archive` after a killed attempt. | The samples are "archived", beside "not whole". |

Seen from outside, 2, 3, 4 and 6 have one root: once a run is freed, each folder is checked against its own manifests, and not for
every pack that the log names. Before freeing, the check was right: two volumes with different losses were both completed first.

Find 1 is [bug 400](bugs/400-a-supplement-behind-a-released-volume.md), and 2 to 4 are [bug 401](bugs/401-a-supplement-that-is-away.md). Those and 5, 8 and 9 are fixed. The manual
has the remedy for 6. Finds 7 and 10 stay.

## What held

| Beside | Tried |
|---|---|
| Data taking | 4 runs with 1,657 records, three archived under load after a roll, with retries and a killed leader. No saved trigger was missing. A roll with a window still open; late and overlapping windows in the next run; retries after a takeover. |
| Faults | 6 runs with 4,156 records under load, each with a storage or trigger node killed or paused as the command began, then a power cut. One node wiped, another killed and the leader paused midway. `--accept-losses` with two storage nodes away waited, and gave up nothing. |
| Histories | A restore, one on new hosts in the middle of the command, `salvage --from` with a lost tail, and `--empty`. Five origins in one folder, each compared with its own history. Another history's volume was never read in place of a missing one. An accepted loss came back with a backup. |
| Release | Before, after and in the middle of the command |
| Readers | `export --follow`, paused while its run was freed, equalled `export --archive` in all 224 datasets. The web page's list and picture were unchanged, also after both folders moved. `pluck.Archive` gave the right counts. |
| Mending | Nine kinds of damage to a freed run, such as no manifest in either folder, or a file cut in one and damaged in the other. No file of packs was deleted. An index or a file of pages that both lack is reported, and not made again. |
| Sizes | A record of 31 MB; a killed attempt resumed with another folder and `--file-size`; 400 records in 102 files |
| The index | 14 records with NULs, quotes and emoji in their keys, hits and every selector. `records`, `modules` and 5 gaps were compared with `list` and `get`; the other tables were read by eye. |
| Others | A retired node that returns; runs of the last release, one of them open across the upgrade; a leader of that release (refused); swapped mounts, symbolic links, and a path that is not UTF-8 |

Not tried: separate disks or hosts, a folder that hangs, files of gigabytes, the C++ reader, and the limit on the log's notes.
