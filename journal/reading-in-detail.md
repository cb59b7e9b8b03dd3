# Commands and readers in detail

The manual has [the outline](../docs/reference/commands.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## Commands

`run pause`, `run resume` and `run stop` mean the run that is open when they take effect, so after a roll that overtakes them they act on the new run.

Commands find the leader by themselves and wait through a takeover. They fail after 30 s without its answer, with three
exceptions: `submit` keeps trying, `run stop` waits for as long as there is a leader, and `status` needs none.
A command whose answer is lost is sent again, and acts only once: the log remembers the last 16. If more than that have come in
between, it fails and says that it is not known whether it took effect.
Commands that read records also wait 30 s for the storage nodes that hold them. If no node at all answers when they start, they say so within 2 s.

A file is played by send time, whatever the order of its lines. It is read through once before playing starts, which
takes about a second for 2 million lines, so leave room for that in `--origin`. If it is overwritten meanwhile, the lines that are gone
are `invalid`, none of the new ones is sent, and `submit` says so. Lines that are appended are not sent either, and the exit status is
then 2. To follow a growing file, pipe `tail -n +1 -f FILE` into `pluck submit -`.

`-` streams standard input, and a named pipe is streamed too. A line that is due later does not hold up the lines after
it. Lines that are overdue when they arrive go out in their order.

`verify` fails unless:

- the triggers are numbered from 1 without a hole, and each has one record (in an open run, at most one);
- two storage nodes can read a good copy of each page and pack from their disks (a node that is silent for 15 s is named, and its copies count as unchecked);
- for an archived run, in place of that: each folder has each volume, and each file on its disk is as the manifest says;
- each sample of each record is either listed as missing or read under its checksum;
- for simulated links, each sample has the right value.

`get` streams a record of any size through a 256 MiB cache. If one module's part of a record is larger than that, it
passes through a nameless file in `TMPDIR` (default `/tmp`). Without room there, it is read from storage once for each
link, which is slower. `verify` uses up to 32 cores, and about 100 MB for each.

`single_copy_blobs` in `status`: Pages and packs that lack a copy. With one storage node gone it counts that node's blobs, and falls to 0 as they are copied again. It is null instead of 0 if two are silent, also when one of them has been retired since, if another has restarted or lost data since the first went, or if that went before it had compared its blobs with theirs. It is also null until every storage node that answers has heard of each retirement, and until the log says that each retired node that answers has passed its data on. It is never 0 while a dump is open.

## Whole dumps

| With a whole dump | What happens |
|---|---|
| `get --json`, `export`, and a C++ `SampleSink` | It is streamed in bounded memory, after a pass over its packs' indexes that finds any lost ones |
| `get` without `--json`, `explain`, the page | They list the gaps that it was saved with. The commands look for lost packs only in a part of up to 4 GiB. The page draws 128 MiB at a time, from any second, and marks what is lost of that. |
| `verify` | All its threads share the work, and so do the machines of `--part` |
| Python's `waveforms` | It needs the part in memory. One that exceeds half of the free memory is left out with a warning, and `BadInput` is raised after the other records. `Query(dump=False)` leaves dumps out. |
| Followers | They go on past an unsaved dump, give it when it is saved, and do not end before that |
| `export` | It gives a dump one file of its own, however large. To use many cores or machines, export ranges of `--links` to separate folders. `--no-dumps` leaves dumps out. |
| `export`, before it is saved | It writes the other records, and lists the dump under `awaited_dumps` in the manifest. With `--follow`, or when it is repeated, the dump's file comes out of turn. Only then is the export `finished`. |
| `release`, `pluck archive` | They refuse a run with an unsaved dump. A release needs the whole dump in both exports. |

The log lists 262,144 gaps of a dump at most. Whatever reads its samples finds the others.

## Resuming an export

**To resume,** after a kill or a full disk or to add an open run's later records, repeat the command. It reads each listed
file to check it, writes those again that are damaged or gone, and then goes on. It refuses a folder that holds another
selection from the run or another layout, another cluster's run of that number, or the run's files without their manifest. After the storage
folders were restored from a backup, it first compares the listed files and the final live time with the run, and changes nothing if they differ.

Anybody who may write in the folder, and read its files, can resume. Before an export ends, it checks each file that another program has
changed, moved or deleted meanwhile, and writes it again if need be.

A repeat destroys nothing that only the export has. It keeps the manifest's final live time if the log has since lost a page. If it
writes a file again with losses, or after a restore, the old one stays beside it as `run000001_000000.replaced-1`, for you to keep or delete.

**If the cluster has lost a part of the run,** the export has all the rest, and exits with 1. Lost samples are
missing ranges with the reason `lost`. The manifest, each file's entry in it, and `--json` name the losses under `lost`, as `verify` does.
A run that `salvage` cut short has lost the records from its last one onwards, since there may have been more.
If the data comes back, repeat the command: it writes each file again for which the cluster has more, unless a record that is whole in
the file has been lost since. Lost settings need a new folder.

## Tables

The size of a file is counted before compression, so files come out smaller than `--file-size`.
Each file is whole by itself, so samples that records of two files share are in both. By default a file has at most 250,000 modules of records, and grows
past 256 MiB until the next would repeat no more than 4% of it. Overlapping records with more than 96 MiB on one module pass through a nameless file in `TMPDIR`.

Tables can release a run. If the run has losses, they must list exactly those that the cluster has now. A repeated export writes a file
with lost samples again only once all of them are back; if only some are, export to a new folder.

## Release

`pluck release --run R DIR1 DIR2` deletes a run's samples, and cannot be undone. `pluck archive` frees the same space at far less cost. It deletes nothing
unless all of this holds:

- The run has stopped.
- Each folder has a finished export of this cluster's run, with no selection, `--links` or `--between`, from the first trigger to the last.
- The two share no file, whether as the same folder, through a second mount of it, or through symbolic or hard links.
- They are on different filesystems and disks, unless `--same-filesystem` is given. Partitions, LVM volumes, RAID sets and
  btrfs subvolumes count as the disks beneath them, a mounted disk image as the disk that it lies on, and a ZFS pool as one disk. An overlay, such as a container's own files, counts as
  on the other copy's filesystem if the two have the same size.
- Neither is in memory, as in `/dev/shm`, unless all the storage nodes' folders are too.
- Each file, synced and read back from its disk, matches its checksum.
- Each record's attributes, missing ranges and samples equal the stored ones. A file of
  the second copy that has the same SHA-256 as the first copy's is not decoded again.
- The end of the log is known, and what the copies list as lost is still lost after the check, in a look during which no storage node
  restarted or regained anything. The leader asks the nodes once more just before it decides, and refuses if one has done so since.
- If the copies list losses, every storage node in service answers, both the command and the leader.
- No file changed while it was checked, and the storage folders were neither emptied nor restored meanwhile.
- The cluster has lost nothing of the run, or `--accept-losses` is given. The copies must then have all that is left. A file that
  was written before the loss may have more than the cluster. Every record and sample that the cluster still has is compared with it.

To find a second mount, it makes an empty file in each folder for a moment, and compares the files' inode numbers and their
times of birth and change. So it also refuses a snapshot or clone of the other copy's file system, as `zfs send` or `dd` makes, even on another
disk. Give a copy that was made file by file, or `touch` the files of one of the two. A file on an overlay must not begin at the same block as its twin.
Two read-only folders, of which one is a FUSE, SMB or 9P mount, need `--same-filesystem`.

**It cannot detect these,** so give plain folders on different disks:

- A disk that is shared out of this machine's sight: behind two exports of a server, two virtual disks or a RAID controller.
- An overlay on memory, on another partition of the other copy's disk, or on the disk that holds the other copy's image.
- Two mounts of one folder that pass on no new file although one of them is writable, and also alter inode numbers or times. An overlay with
  `metacopy` on a file system that does not tell where its blocks lie, such as NFS, can do that.
- What lies beneath a server's export, or an image whose file is out of sight: that may be the other copy's disk, memory, or not yet synced.

`--same-filesystem` is for a filesystem that keeps the two apart by itself, as one with a tape behind it does.
`--dry-run` makes the checks and deletes nothing. `--jobs` is as for `export`. `--json` prints `run`, `released` and
`records_checked`. Releasing a released run succeeds, and checks nothing.

Storage nodes free the space within seconds, also when their disks are full. One that is down does so when it is back. That
includes lost samples on a disk that returns after the leader's decision, so give `--accept-losses` only once no disk will. The
run's log stays, so `list`, `replay` and `livetime` still work, while `get`, `verify` and `export` fail.

## When `pluck archive` frees a run

- The run has stopped, and the end of the log is known.
- Every file was synced and read back past the cache, and each pack and page in it matches its checksum.
- Each folder has every page of the run that the cluster has, and every pack that its records name.
- The two folders are separate and on disks, by the same checks as for `release`, and with the same limits.
  Neither lies in the other or in a storage node's folder, and their marks differ.
- No file changed meanwhile, and the storage folders were neither emptied nor restored.

The log then notes the two folders' identities and absolute paths, so give paths that every reading host has. It keeps
16 KiB of such notes, which is about a hundred different pairs, and forgets the pair that was used least lately. A run
in a forgotten pair is as safe as before, and archiving it again renews the note.

## Causes of dead time

Each nanosecond is live, or else dead for the first cause here that applies. So every row adds up to the length exactly.

| Cause | Means |
|---|---|
| `paused` | An operator had paused the run |
| `leaderless` | No trigger node was leading, or the leader was frozen or without etcd for 0.6 s or more. Clients retry, so a decision from this time is still saved if its samples are in the rings. |
| `storage` | There was no room for two copies of 1 MiB. Or a record was refused for its size in the last 10 s, and neither it nor the last one that was taken would fit. |
| `backlog` | The backlog was full for all modules. A decision from this time is still saved if a short stall was the cause. While clients send more than the leader can take, this is the same part of the time as that of all decisions which it refuses. |
| `module` | This module was busy by itself: its group's backlog was full (the bulk one, if it was over its fair share), its readout node had too many unsaved windows, or its hold area was 95% full and took only windows that still fitted |
| `excluded` | Triggers were taken, but all of this module's links were excluded |
| `readout` | Triggers were taken, but a readout node of this module was silent |
| `link` | Triggers were taken, but a link of this module that was not excluded had stalled, had a wrong clock, left samples out or was waiting for new timestamps after a step back |

Two figures stand apart from that sum:

- `large_backlog` is the part of the live time in which only large triggers were turned away: their group's bulk backlog was full,
  or a module or the disks had refused a window and had no room for it yet, though they had for smaller ones.
- `excluded_links` gives the time for which each link was excluded, whatever the rest of its module did.

## When the figures are final

They are final once the run is `stopped`. Until then `open` is true, and a run that still takes triggers is counted until now.

What a link has lost is known only afterwards, so a run stays `stopping` until every link that is not excluded has reported up to
the run's end. A stretch that is never reported counts as dead. After `pluck run roll` the next run takes triggers meanwhile.

| At the run's end | `pluck run stop` waits for |
|---|---|
| All links are well, or already known to be out | About 0.1 s |
| A readout node has just fallen silent | 1 s |
| A link has just stalled | `link_wait_s` |
| A link is late | Its lag, and at most the longest lag plus `link_wait_s` |

## Resolution

Pauses, exclusions and a run's ends are exact. The beginning and the end of any other stretch are right to about 0.1 s, or to
0.15 ms for each readout node if that is more. With over 66 readout nodes and a load of about 40 kHz or more, it is up to 0.2 s. Where the log cannot tell, time counts as dead:

- When a leader dies, up to 0.1 s before that counts as `leaderless`. After a restart of all etcd members it is up to 1 s.
  The outage is measured by the uptime of the last leader's host or of one of two readout hosts. If the new leader reaches none that has stayed up, it is
  taken from the readout hosts' clocks, and it and the run's length are off by any step that they made meanwhile. `livetime` then says that the length
  is not certain. So it does if that clock shows a longer outage than the new leader has seen, or if no readout node answers and the new leader has only its own clock. A readout node that never answers the new leader counts as silent from 1 s before. For one that is back in time with new rings,
  the start of its silence is right to about 0.2 s.
- What a link has yet to report when it is excluded, or when its host loses its rings, counts as dead.
- Short gaps are logged with their total length, a second's worth at a time, and each record lists their places. If links of one module each
  have gaps at the same time, that time counts once. Only where a link has over 32 gaps within 0.1 s is their length added to that of the others.

So one limit remains: after a reboot of all those hosts a run's length is only as good as their clocks. Stop the run before such a reboot.

A stall of under `link_wait_s` is reported only when it ends. If the leader that hears of it fails before its next commit, the next
leader is told again of each link's last four gaps of 0.1 s or more. For the shorter ones that it may have been adding up, a module that has just had gaps is dead for 0.1 s more.

## The web page

| Part | Shows |
|---|---|
| The top | The run, whether data is being taken, and the alarms. It stays in view. |
| Accepted, saved, refused | The rate in the last second, the run's count, and five minutes of history. The last 10 s's refusals are counted by reason. |
| Wait | The time from when a record could be fetched until it was saved, over the last 10 s. The leader counts in powers of two, so figures are upper limits. |
| Dead time | The part of the last 10 s in which all modules were busy, or a running run had no leader. Pauses and single busy modules are not in it, nor is time in which the monitor could not reach a working leader. Time in which at most one standby answered counts afterwards if no leader is found, or as far as a new one says that nobody led. |
| Modules | Each module's triggers or bytes a second over the last 10 s, its buffer margin (how long the oldest samples that are still wanted stay in the ring), or the use of its hold area. Busy, stalled, unreachable and excluded modules have colours of their own, and a corner marks one with only some links excluded. A module is stalled while a link that is not excluded delivers nothing. |
| Nodes | A square for each node: green is ready, blue the leader, amber not ready or with an alarm, red silent, grey retired. A dead link process shows on its readout node. |
| Disks | What each storage node holds, its room, and when it is full at the last minute's rate. Nodes that share a disk each show all of its room. Silent and full ones come first. |
| History | The history, newest first |
| Runs | As `pluck runs`, newest first. Click a run, or a module on the map, for its records. |

A frozen node shows within about 3 s. If the monitor itself stops answering, the page dims and says so.
A button does nothing if its command has not found a leader within 5 s, or if the run that it names has ended meanwhile.

### Records

A search gives the newest 50 saved records that pass all the filters, from all runs unless one is given; "Older" goes on from there. It stops after about
2 s and says how far back it got, and fails at once while no node leads. "From" and "To" take nanoseconds or a time such as `2027-01-05T12:30:00.25Z`, as the page's tables show it, and
find the windows that touch that stretch, both ends included.

A record is drawn with its wires (the channels of its links) downwards and time across, counted from the decision's
`t`. Each pixel has the highest value in it, so short pulses stay visible. Gaps are striped in the colour of their
reason, and listed below. Drag to zoom. A picture reads at most 128 MiB of samples: of a larger record it shows the
start, with a button for later samples, and a field to go to any second from the trigger's time.

## The monitor's limits

| What | Limit | Beyond it |
|---|---|---|
| A request | 16 KiB, no body, and 20 s to arrive, also on an idle connection | Status 400, or the connection is closed |
| Connections | 256 | The oldest is closed |
| Searches and pictures | One at a time, and 7 waiting | Status 503 |
| Run commands | One at a time | Status 503 |
| The history | 10,000 entries, with 1,200 bytes of text each | The kind with the most entries loses its oldest |
| Nodes asked | About 1,500 a second | Polls are spaced further apart |
