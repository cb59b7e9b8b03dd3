# Storage in detail

The manual has [the outline](../docs/internals/storage.md). These are the thresholds, reasons and rare cases that it leaves out. They held at 0.2.0.

## Where copies go

| Copy | Goes to |
|---|---|
| A pack's first | A storage node on the builder's own host, if there is one. Otherwise as the second. |
| A pack's second | Whichever of the builder's eight partner hosts owes it the fewest bytes. They lie outside its rack, and outside its group where the cluster is large enough. Few builders have more partners, so that every host is used. Others stand in for those that fail; past 24 failures they are tried in turn. One with over four times the median room may owe four times as much, so it fills first. |
| A page's first two | The storage nodes of the **control hosts**, which have a trigger node and no readout node |
| A page's third | One of eight other hosts. Those also take the first two if there are no control hosts, or if these fail or have lately taken over twice as long. |

Control hosts count as such if two of them and two other hosts have storage nodes. They take no packs and their room does not
count, unless fewer than two other hosts work.

A builder connects only to the hosts that it uses. For each one that is down, silent, nearly full, or is three quarters full and has under a quarter of the
room of the median one, it takes one more into use, and so on through the whole cluster. On a single host each storage node
counts as a host, and none is local.

## Racks

If hosts have racks, a pack's two copies lie in two of them, and a page's three in as many as there are. That holds for every
choice of a node, by writers and by repair. If all storage nodes are in one rack, the key has no effect.

| Situation | What happens |
|---|---|
| No second rack can take a copy | The first packs wait 1.5 s for one, and the first page 0.4 s. Then two hosts of one rack make a record `saved`, and the alarm `single_rack` shows. Control hosts take no packs for the sake of a rack. |
| A blob lies in one rack, for that reason or because the racks have changed | Repair gives it one more copy as soon as another rack takes it. It waits up to 30 s for the node of its choice. While that copy is on its way, the blob also counts in `single_copy_blobs`. |
| A page lies in two racks of three or more | It gets a copy in a third, with no alarm. |
| A rack is out for 30 s | Repair makes its copies again in the other racks. |

## Writing and reading

| Situation | What happens |
|---|---|
| Normal | A writer sends both copies at once, and leaves at most 24 MiB unacknowledged at a node. Pages have their own queues, files and threads. |
| Bulk packs | They have connections of their own. While a builder has other packs to write to other hosts, it paces the bulk ones, and lets only about 2 MiB of them queue at its port, or as much as the others do. |
| A page's third copy | It is sent with the first two, or once those are synced if the page has over 64 KiB. Only the first page of a cold start and those round a clean end wait for it, for 1 s at most. |
| A copy is late | After 15 ms plus twice the usual delay, a third node gets the blob, if there are several hosts. Such copies add a tenth at most to a writer's bytes. A partner that was late is the last choice for 16 times its delay, up to 8 s. |
| A node is very slow, frozen or cut off | After 150 ms plus three times the usual delay, a third node gets the blob in any case. The slow node gets nothing more until it answers. |
| A node is dead, full or failing | Another takes the copy at once. With no other node, or none on a second host, the write waits. |
| A node's disk is not mounted, or a read has hung for 5 s | The node raises an alarm, and acts as a frozen one until the disk is back. |
| A node's disk reads nothing | The node raises an alarm and takes nothing. None of its copies counts, and they are made elsewhere after 30 s. |
| A node dies, is silent for 1 s or finds damage | Its copies of unfinished writes are made again. While the disks have room to spare, unsaved triggers with a pack on it are fetched again, and no new trigger shares a pack from before. |
| A record has a pack on such a node all the same | `saved` and `run stop` wait while the leader has the pack checked, and copies it if it has one copy. They wait for as long as none can be made: until a node with a copy is back or retired, or there is room. If the pack is lost, `saved` says that the record is not complete, and the log notes it for later retries. Past 64 ranges of such triggers the note is rough, and a retry among the further ones ends in `unknown`. A new leader goes on with the wait. |
| The leader does not hear a node that builders reach | It becomes the builders' last choice. A pack that they put there all the same is treated as if the node had died. |
| The leader is held up for half a second | `saved` waits until each node has answered it again, or has been silent for 1 s. |
| A read | It goes to one named node, and after about 40 ms to the other. All nodes are asked once both have said no, or are six times that late. It fails once each has said no or been silent for 5 s. Commands wait 30 s for a named node. |
| A client reads while the node takes data | Writes go first. Clients get up to 64 reads at once while a write takes at most twice the quickest of late, and 4 ms. While writes queue they get a quarter of the time. They take turns, so a lookup does not wait for a scan. Trigger nodes' reads are not held back. |
| A client's connections | It keeps those to the nodes that hold the log. It dials another when it first reads from it, and hangs up after 5 s without a read. |
| A copy fails its checksum | The reader uses the other one and tells the node, which checks its copy and gives it up for repair. |

## Files

They lie in `blobs/` in the node's folder.

| File | Holds |
|---|---|
| `pages-NUMBER-SALT.seg1` | Log pages |
| `runR-NUMBER-SALT-ID.seg1` | Packs of run R, whose identity is ID. A release deletes these files. Runs of format version 1 have no ID. |
| `runR-NUMBER-SALT-ID-vV.seg1` | The same for volume V of the run, from the second on |
| `stamp-*` | Whose the folder is, the released runs and the retired nodes |
| `scrub-at-*` | No data. Its name says where the scrub goes on after a restart. |
| `ballast-*` | No data. They hold 2.75 MiB, 33 inodes and the room of unsaved triggers, for when something else fills the filesystem. They then become segments, which may end in zeros. |

A node syncs packs at most every 2 to 10 ms, as its disk is quick or slow, or for every 4 MiB if that is sooner, since a sync costs more processor time than
the bytes do. A pack that comes alone, a page and a repaired copy do not wait.

A **segment** only grows, by whole 4 KiB blocks, to about 128 MiB or 8,192 blobs. It is finished sooner after a minute
without use, or if it is the fullest while unfinished segments hold over 24,576 blobs, which take memory. The last digit
of its name is the format's version; a node that finds another version raises an alarm and does not become ready.

With 32 channels or more on a link, a node asks for huge pages for the first 256 MiB of its heap, and may keep what it has used of those.

In memory a node keeps only which blobs each finished segment has: about 2 bytes for each blob with three nodes, and
6 in a large cluster. That is 20 to 60 MB for each stored TB of 100 kB blobs, and a release frees the packs' part.
To find a blob it reads a 9 kB slice of the footer, or all of a footer that is out of order, as those of 0.1.0 are. It
keeps the last eight slices, and up to 12 MiB of them while they are in steady use. A damaged footer costs a scan.

## Whose a folder is

Run and page numbers start again on emptied folders, and may repeat after a backup is restored. So a cluster has a random
identity, and so has each **era**: all that is committed between one start of the whole cluster and the next. A **history** is a list of
eras that says where each began. A run's identity follows from its era and its number.

A folder's **stamp** has its node's number, its history and a committed place in it, and is renewed every 5 s while the log grows. A
folder that has lost its stamp is known by its newest page. A node that has just started serves reads. It deletes nothing, takes
no packs, and does no repair or scrub until a leader has confirmed the folder. Only the leader tells nodes of releases and
retirements, and only once they are committed.

| The folder is | What happens |
|---|---|
| Empty, or from earlier in this history | It is stamped and refilled. An empty one goes only to a cluster that has the addresses of this host's configuration, or of a trigger node that it names. |
| Of another node | It is refused with an alarm, and its data is left as it is. The cluster goes on as if that disk were lost. Two such folders stop a start. |
| Of another cluster or history | The same, but it also stops a start until it is emptied or given up. |
| Exchanged for one of those under a running node | The same, within about a second |
| Of format version 1 | It is adopted at the upgrade, if all such folders belong to one log. One with no page must have a pack of a builder that the log names. Later it is refused, unless it is as it was then. |

## Repair

Each copy has a **partner**, the node that should hold the other one, and a page has two. Four times a second a node asks each partner
about the blobs that are new, and twice a second if there are none. With over five partners they share ten such questions
a second, but each gets one in 4.5 s. When a partner restarts or loses something, they compare all
their blobs by digests of 1,024. They also do so once a minute, or less often with over 60,000 shared blobs. A node greets all
others when it starts or loses something, 32 at a time, and hangs up a few seconds later on those that it shares no blob with.

| Finding | Remedy |
|---|---|
| The partner lacks a blob (wiped, rolled back, damaged, or its writer crashed) | It is sent the blob |
| A page has only one partner, as those of format version 1 do | A third node gets it |
| The partner is retired, or has come to be on the same host | Another node gets the blob |
| The partner is silent or full for 30 s, or its writes hang or keep failing for that long | Another node with room gets what is missing, if there is one |
| A page is down to one good copy, and the other disks are full | It is copied all the same, into up to a quarter of the log's reserve |
| A file shrinks or disappears | Noticed within a second (later with thousands of files); the node scans what is left |
| Bytes change | Found by the scrub, which reads everything in rounds, pausing 5 s between them, or 1 s after finding damage. After a restart it goes on where it was. |

The packs that stood in for a node's are [deleted once it is back](bugs/1106-third-copies-stay.md).

Both use what the disks have to spare, and `pluck status` says when repair and the scrub's round will end.

| New packs | Repair, from each node | The scrub |
|---|---|---|
| None for 2 s | As fast as the disks and the network go | Fast enough for a round in six hours, if that takes under half of the disk's time. At least 32 MiB/s. |
| Are being written | 128 MiB/s, and more while under 512 KiB are on their way | The same |
| Queue for the disk | 128 MiB/s | A quarter of that |

## Dumps

A dump's writer stores one copy of each blob, and names the partner. That is one node for the whole share, on another host and in
another rack if there is one, and the shares are spread evenly. Repair makes the second copy, manifests first, when it has nothing else for that partner.

Its packs are never hedged. A node gives them four of its five appends at a time, and half of its queue.

| New packs on either disk | The second copy gets |
|---|---|
| None for 2 s | All that the disks and the network can do |
| Are being written | One pack at a time, for half of the time |
| Queue for the disk | One pack at a time, for a ninth of the time |

The writer keeps asking the nodes which of the share's blobs they have, and the dump is `saved` only once two nodes that are apart show each of them. While it asks,
those with one copy count in `draining_blobs` as well as `single_copy_blobs`. The alarm `single_copies` leaves them out, and `pluck down` does not wait for them.

A disk that would get over 16 MB of samples a second is measured when its readout node starts. The node writes and removes the files `trial-speed-*`: a few MB, and up to 128 MiB if that seems too slow.
A disk that shows less than 1.5 times the need is tried again at growing intervals, and its best result counts. Once it has a result, that is at most once a minute while it takes packs, since a trial delays them.
A cache larger than a trial can make a disk seem faster than it is.

## The end of the log

A **cold start** is one of the whole cluster. It takes the newest page in the folders for the log's end, if two checks pass. Otherwise it waits for
an operator. Nothing is decided by a majority.

**Every witness must be explained.** A witness is a committed place that one of these names:

| Witness | File | Renewed |
|---|---|---|
| A folder's stamp | `blobs/stamp-*` | Every 5 s |
| A storage node's **bookmark** | `DIR/storage-N.bookmark` | Within about a second |
| A host's **note**, which every host keeps | `DIR/HOST.note` | Every second, and at once when a run, an exclusion or a retirement changes |

It is explained if it lies on the way to the newest page, or to a head that a salvage has given up. Only then does a bookmark or note move on
with the present history. A damaged one counts as none. A start waits for every storage node in service, and up to 10 s for the other hosts. One that comes later
is a late witness, and its storage node deletes nothing.

**At most one node in service may have lost pages,** since each committed page was on two. A page goes only to nodes that it and the page before have in service.

| A node may have lost pages if | Seen by |
|---|---|
| Its folder is empty, or refused | It has neither a page nor a stamp of this history. A leader stamps it, and so lets repair begin, only after committing a new page. |
| Its folder is an old copy | The newest page names it as the holder of a page that it lacks, or its bookmark names a later one |
| Its newest page is damaged, or it cannot read a block of an unfinished log file | Its own word |
| It does not answer | An operator's `pluck retire` |

Before a node acknowledges a page, it syncs the page's number to `DIR/storage-N.page.bookmark`, so
a last page that is damaged later cannot pass for a torn write. Every commit thus waits for the disk of `DIR`. A node that cannot write
that file removes it and goes on. If it can do neither, or the write hangs, it takes no pages and raises an alarm.

`pluck down` waits up to 10 s for repair, and then logs a **clean end**. Any later page goes to three nodes before it counts, so
a clean end allows for two such nodes, unless both are old copies and half of all, which may be a restore. Hosts may go down together: the mark outlasts a takeover, and ends only
after 10 s more of service, or when a run is running. They may also go down in turn, if no run was open and no command came between.

So a loss goes unseen only if two disks fail, at least one of them with its bookmark, and no host that the start hears has noted the lost pages. Those
are the pages of the last second before a crash, unless the hosts' notes went back too. Keep `cluster.dir` off the data disks, and do not roll it back.

## Freeing the log

The log is freed from its beginning, as far as every page is verified in both folders of an archive. So the first run or volume that is not archived keeps
all later pages on the storage nodes, and so does a lost page until its loss is accepted. The leader waits `buffer_s` + 2 s more, so that only a retry ever needs the
archive, and until the page that says where the archive is has three copies. A new leader begins that wait again.

| Who | Does |
|---|---|
| The leader | Logs the new first page. The same page repeats the run's settings, and if need be the configuration and the list of archived runs. So a takeover or a cold start reads no archive. |
| A storage node | Forgets the freed pages once its stamp is beyond them, and refuses them from repair. It deletes a segment that has no other page. If at least half of a segment's pages are freed, or the rest take under 128 KiB, it first writes the rest to another. |
| A node that comes back with an old folder | Deletes them as soon as a leader has confirmed the folder |

## Disks

Each host notes the mount point of each of its storage folders in `DIR/storage-N.mount`. If a folder then turns up on the
filesystem beneath that mount point, at a start or in a run, the node uses nothing there. It raises an alarm, `up` and
`check` name the cause, and the node goes on by itself once the disk is mounted. Until there is a note, as at the first `up`,
the same holds for a folder under a mount point of `/etc/fstab`. A disk that is in neither place cannot be missed, so
list the data disks in `/etc/fstab`.

| You have | Do |
|---|---|
| Mounted a new, empty disk in the old one's place | Nothing. It is refilled. |
| Given a folder a disk of its own, or changed `storage_dirs` | Nothing, besides moving the files. A used folder that turns up empty on such a disk is refused, since its files may lie beneath it. If they are gone, delete `DIR/storage-N.mount`. |
| Taken the disk away for good, or pointed a symbolic link at another | Delete `DIR/storage-N.mount` on that host, and the disk's line in `/etc/fstab` |

| Storage nodes | Count as two copies |
|---|---|
| On two hosts | Yes |
| On one host, of several that have storage nodes | No. So with two storage hosts, saving needs both. |
| On the only storage host, without `storage_dirs`, or with the same folder listed for every node | Yes, as in the demo, although they share a disk |
| On the only storage host, with `storage_dirs` on one disk | No. They raise an alarm, only the first takes blobs, and what they share is copied to another disk. If there is none, nothing is saved, and `up` refuses to start. |
| On one folder | No. One of them refuses it. |

Partitions, LVM volumes, RAID sets and btrfs subvolumes count as the disks beneath them, and a ZFS pool as one disk.

## Lost data

A blob is **lost** when every storage node that is not retired says twice in a row that it has no good copy. A node has not said so
if it is down, on a wrong folder, short of descriptors or memory, or still loading a file, if it lacks the permission to read one, or if its reads began to fail in the last 20 s.
Then readers fail or wait, and a new leader waits. A retired node that runs but cannot say so delays each read of a lost blob by 30 s, so switch it off.
Segments may be copied back into a running node's folder.
Lost pages are a **hole** in the log. A loss costs only what the blob held.

| Lost | Cost |
|---|---|
| A pack | Its samples. Readers list them as missing, with the reason `lost`. |
| A page with a trigger's decision or record | That record. A retry ends in `unknown`, and the trigger is never recorded again. |
| A page with an interim record | If the leader then changes, the samples that it covered, once they have left the buffer. They are listed as `overwritten`. |
| A page with pauses or dead time | `livetime` lacks them, and says so |
| A page that started a run | Nothing: the settings are repeated. A run from version 1, or one that has lost every repeat, is read with the configured settings, and is stopped if it is open. |
| The newest pages, with no leader running | The end of the log is unknown until `pluck salvage` |

`list`, `get`, `replay`, `verify`, `explain`, `livetime` and `export` give all the rest, name what their answer lacks on standard error,
and exit with 1. `list` reads only the log, so it does not notice lost packs. A decision that is not in the log, and whose time is
among a hole's, also ends in `unknown`. The catalog knows those times only roughly, so a hole may claim more than it held.
A log of version 1 does not say which leader wrote each page. So a hole across a takeover there also takes the earlier pages that only a lost page named.

The monitor compares the log of all that is neither released nor archived with the storage nodes when it starts, and whenever one of them restarts,
finds damage or is retired. It reads at most 16 MiB/s, or 4,000 blobs a second, and raises `data_lost`.

1. If an old disk may have the data, start its node on it. Everything is then whole again, except triggers that were given up unsaved.
2. Otherwise export what is left with `pluck export --run R DIR`, and copy it.
3. `pluck release --run R DIR1 DIR2 --accept-losses` frees the run, and the alarm clears.

## Volumes

With an archive, the log cuts each run into **volumes**, which are freed one by one. A trigger belongs to the volume that is open when it
is accepted, whichever leader saves it. Volumes share no pack and no segment, so samples that triggers on both sides of a cut want are stored twice.

| A volume is | Once |
|---|---|
| Cut | Its run ends, it has been open for `volume_s`, or it has taken an eighth of the room that it could have. Volumes so get smaller as the disks fill, down to a second. |
| Closed | All its records have been called `saved`, and for a run's last volume, the run has stopped |
| Archived | Both folders have it, and the leader has compared its last page, its triggers and its number of records with the log |
| Freed | A page that calls it archived is on three storage nodes, or on both if only two are in service. No volume waits for an earlier one. |

**So while one of three storage nodes is out, nothing is freed.** Bring it back, or retire it.

The log lists at most 32 volumes that are not archived, and from eight on it cuts none for its age. A run that begins and ends while the list is full
is archived as one volume, like one from before the archive was switched on.

A pack that was lost when its volume was archived is not deleted if it comes back. It gets a second copy, and goes once it is in the archive. The rest
of the volume is freed. The log names such packs in at most 64 ranges, so after a large loss the segments with packs between them stay too. A volume with a lost page keeps all its packs, since
that page may name any of them. Accepting the run's losses frees all of this.

## Space

A node keeps back an eighth of its filesystem, and of its quota if it has one, up to 512 MiB, and 16 inodes. Triggers that
are already accepted may use half of those bytes. The rest is for the log, so that the run can be stopped and released. For
the same reason the log may exceed the quota.

A trigger is `busy` unless all unsaved samples, uncompressed, would fit twice beyond that reserve, whichever nodes get them.
Samples count once for each run or volume that wants them, and again for the triggers after a change of exclusions. All of that counts double,
since it may have to be stored again. Unsaved triggers also count for their padding and log: 4 KiB for a page and
for each readout host that they touch, in each job interval in which a window ends, and 128 bytes each. Repair gets only the room beyond what the leader has asked for.
With three nodes that is the room of the second roomiest, and with many about half of all room. So if the third is full or small, accepted triggers wait while one of the other two is out.

A new leader with less than six times the room that it needs first asks the builders what they have stored, which takes up to 0.4 s, and
names those packs instead of storing their samples again. Nor does it ask again for a link that lacks only their `link_gap` ranges. Each builder remembers its latest packs, up to some 13,000 in about 5 MB.

The nodes allocate that room in advance: more than the unsaved triggers need, and 8 MiB or more from a run's first
trigger to its stop. A trigger that needs more waits, with its client's later ones, until they have done so, but for 0.3 s at most in one burst. It is then `busy`
unless the nodes that answer have room for it. So if something else fills the filesystems, new triggers are `busy`, the accepted ones are saved, and the
run can be stopped, exported and released. On a full disk the allocated files become segments by a change of name, so no other program can take their blocks.
The empty files `ballast-name-*` keep room in the folder for the new names.
While triggers like the last one taken are `busy` because the nodes do not answer, the time is dead as `backlog`.

That can be 1.5 times the need and 32 MiB on each of three nodes, so a record of 6 GB takes up to 27 GB from other users of a filesystem that
all three share, and may leave them only the reserve. It comes free about 5 to 10 s after the record is saved.

In three cases a node does not get that room. The triggers then keep their samples and wait, and `run stop` with them, until you
free some space or release an earlier run:

- The leader is replaced twice before the same triggers are saved, on nearly full disks, and each time the builders have restarted or do not answer.
- No allocated file is left for a write, and blocks that the node frees do not come back to it: another program keeps writing, or root has used the blocks that ext4 reserves for it.
  There are at least two files, of up to 64 MiB. Each run or volume with unsaved triggers takes one, and takes another after a restart of the node. A write must fit one.
  Nor can a file be used if the folder must grow for its name although the `ballast-name-*` have gone. That is rare below some 6,000 segments on a node.
- The filesystem cannot allocate in advance, as ZFS cannot. Give the node a dataset with a reservation.

The log takes about 330 bytes for each record with its three copies, which is 570 GB a day at 20 kHz. A release does not delete it, but
an archive does. Once it is most of what a full node has, the alarm says so. Stop the run and archive every run, enlarge the disk, or raise
`storage_quota_bytes` and run `pluck down` and `pluck up`.

After a failed write or sync the node raises an alarm and takes nothing. It makes a trial write four times a second,
and carries on when one succeeds.

## The archivers

One archiver marks each folder once, with a random identity that the log keeps. So a bare mount point, or a path that is local on each host, is never taken for the archive.

The leader gives each closed volume to an archiver, which reads its pages and deals its packs to the hosts that store them: about one host for each GB.
Each of those checks that the folders are separate, writes its share to both, and reads it back past the cache. A share with no progress for 10 s goes to
another host. Then a second host must see every file at its full size, the manifest is written, and the volume's folder gets its name. Until then
each attempt has a folder of its own, which the next attempt deletes.
