# Freeing the log

## The problem

The log was never deleted. In 8 minutes on disks that held one, with every run exported and released in time, it took 492 MB of each 600, and a third of the triggers were
refused. It grows by 21 GB a day at 10 Hz and by 246 GB at 20 kHz, since each commit takes 4 KiB three times. And everything read it: every command, a takeover, a cold start, and a retry of any age.

## What may go

| Option | Verdict |
|---|---|
| Any archived pages | Not built. A catalog entry names the last of its pages, so a freed stretch in the middle would hide live pages before it, and a takeover would need the archive. |
| **A prefix** | Built. An entry that has any live page names a live one. The price is that one run or lost page that is not archived keeps all later pages. |

Archivers report the pages that they have verified, and the leader keeps their union. A report stops at the next run's first page. Without that, a run that was never cut
into volumes, and so is in no list of the leader's, would lose the pages that it shares with the run before.

The plan was to keep the first page below the latest settings and configuration. That pins the last run's log for ever on an idle cluster. So the page that frees them repeats them.

The keys' horizon turned out not to be a rule of safety. A clock that is set back brings any freed page inside it again, so a new leader has to doubt the times of freed pages
anyway. The leader still waits out the keys' retention by its steady clock, so that no decision that could be accepted depends on a folder.

## Segments

| Option | Verdict |
|---|---|
| A volume in each page's label, and segments by volume | Not built. Volumes overlap in pages, a repaired copy and the segments of earlier versions have no such label, and `pluck archive` cuts where no leader did. |
| Close a segment when the orders tell of a cut | Not built. The orders come after the page, so the old segment always has a few pages of the next volume. |
| Delete only segments that are wholly freed | Up to 128 MiB, twice, would stay after the last run was archived. With a small quota that is all of it. |
| **Close a segment at its first freed page, and write the rest again if that is at most half** | Built. It needs no format, and copies fewer bytes than it frees. |

The rule of the half alone failed a cluster test two times in three: some freed page stayed for good. The likely cause, which was not observed, is that pages are moved into two segments
at once, so that one of them can have one page that is freed next and two that are not. Now a rest of up to 128 KiB is always moved, and the test passed ten times in ten.

A node drops pages only once its stamp is beyond them. A cold start compares what the catalog says that a node has held with that stamp, so a node with no page left is a witness like any other.
An order frees by number and epoch, since a leader after a salvage uses the numbers again. Only repair is refused a freed page: a leader's own write must never fail for that.
Old folders needed nothing. Lineages had replaced the proof by old pages, and folders of version 1 are adopted before anything can be freed.

## Readers

| Question | Options | Chosen, and why |
|---|---|---|
| The way from the cluster's head to run 2 leads through pages in the volumes of run 5 | Search all runs' volumes; treat those pages as holes; or give the scan run 2's last page instead | The last. The first recalls other runs from tape. With the second, a hole just after the run claims some of its events, so its live time would be called incomplete. |
| A slow reader's own head is freed, in a later run's volume | Ask for a new head; or the same stand-in | The stand-in, since a new head would change what the reader sees. This case was not in the plan. |
| Finding a volume | A table in the log; an index file in each folder; or bisection of the manifests by their first pages | Bisection. A table is not bounded, and a shared file is wrong once the crew moves a volume. The catalog already leads from a trigger or a time to a page. |
| Finding a pack's volume | A number in each pack's name in the log; or look near the last page that was read | The latter, which needs no format and serves old runs. It is only a hint: then come the storage nodes, and then all volumes. |
| Listing runs | From the manifests; in every page; or one entry that is repeated when its page goes | The last. The first fails once volumes are on tape, and the second costs up to 256 KiB for each commit. |
| A folder that hangs | Reads on the reader's thread, as before; or a thread for each folder | Threads, which the leader needed anyway. |
| A storage node is down while a volume is freed | Wait until the read fails, in 5 to 30 s; or try the folders once it is slow | The latter, after 0.5 to 1 s. |

`get --archive` of one record took 19 to 21 ms among 40 volumes and 64 to 82 ms among 4,000, in three runs each, on tmpfs and at a load of 110. What still grows is probably the listing of the run's folder. The
reader before took 0.53 to 0.67 s to parse the 4,000 manifests, which had only two files each. It could not read these pages, so that is its time to open the run, and no more.

A manifest that could not be read for want of descriptors at first counted as a missing volume, so `verify` called records lost. An older cluster test caught that on a busy machine.

## Retries

Answering `unknown` for all freed times would have been enough for safety. But volumes can be seconds long on small disks, and a trigger source that comes back after a minute sends all its open decisions again.
So the leader's search reads the folders, on their threads. It has no run to start from, and bisects the runs too. Whatever a folder does not give counts as lost, and not as out of reach:
a control host may never have the mount, and the retry would wait for ever.

The first version asked the folders only for freed pages. The simulator found retries that ended in `unknown` after the loss of pages that were archived, and not freed yet.
