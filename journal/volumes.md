# Volumes: freeing a run while it is open

## The problem

Packs could be deleted only by run, and only once it had stopped. On disks that held a minute, a script that rolled, exported and released
lost a third of the triggers of eight minutes. The unit of deletion had to be smaller than a run, and the cluster had to choose it.

## What is deleted together

| Option | For | Against |
|---|---|---|
| Count the records that name each pack | No sample is stored twice | A table of 16,000 packs a second that must outlive leaders. Hedged copies and a dead leader's packs are in no record, and would stay. Segments would need compacting. |
| Roll runs by themselves | No new idea | A run is the physicists' unit. Its numbers and live time would depend on the disks. |
| **Volumes: a number in the cohort, the label and the segment's name** | Cohorts already share nothing, so a node deletes whole files by their names, orphans included | Samples that are wanted on both sides of a cut are stored twice |

Only the third was built. The label's default is volume 1, and that volume's files have the old names. So a run of an earlier release, or one that was open
when the archive was switched on, needs no case of its own.

## When to cut

The first plan was an eighth of the smallest node's room. With 40 hosts whose disks hold 30 s, that is five volumes a second, since each node gets only a
twentieth of a volume. So it is an eighth of the room that admission counts on, which is the cluster's, and of the fullest control node's room for the
pages. The room shrinks as volumes wait, so they get smaller as the disks fill, with no rule for that.

Every page repeats the list of waiting volumes, so it has a limit of 32. Cuts by age would use it up in five hours of outage, and the open
volume would then take the rest of the disks and free nothing until all of it was written. So age cuts only the first eight. The other 24 leave (7/8)^24, or 4%, for the last.

## Lost packs

A pack that was listed as lost may come back on an old disk, and the order that freed its volume must not delete it.

| Option | Why not |
|---|---|
| Never free such a volume | One bad pack pins an eighth of the disks until the run stops |
| List the packs exactly in the order | Two lost disks can cost tens of thousands, and every page has the order |
| Spare the volume on the nodes that the lost packs name | Repair moves copies, so the disk that comes back may be another node's |
| Let a node delete only if it has found nothing since the archiver looked | A copy that repair brings changes no sign, and nodes that delete at different times repair each other's garbage |
| **At most 64 ranges of names, which only ever widen** | Chosen. It is safe however rough it gets, and exact for small losses. After a large one it pins segments until an operator accepts the loss. |

A node drops the other copies of such a volume from its inventory, and deletes a segment once none is left and its footer shows that it has seen all of it.
A volume with a lost page keeps everything.

## Why three nodes

A log that loses two disks may lose its tail. If that had the only word that a volume was archived, the log would name deleted packs as the cluster's. So `freeable`
becomes `freed` only once a page with it is on three nodes. Both are in the log, so that a new leader never takes an order back. The price is that a cluster
of three storage nodes frees nothing while one is out and not retired.

## Wrong guesses

- **"The cohort goes everywhere."** A wish had the cohort's parts as separate fields, and a shared long window copied only the one that it knew. Its packs were labelled volume 1,
  and once that was freed every node refused them, for ever. A cluster test hung on it. Before volume 1 was freed it would have lost data. A wish now has the whole cohort.
- **"The page that closes a volume can be read."** The simulator lost every copy of it, in one of its first 80 trials with an archive, and the volume was never archived. It now ends with the next page that is left.
- Two more were found by reading. A new leader inherits all records of a page that has any unsaid `saved`, so it could have found an archived volume's packs gone, and called the records damaged.
  And a trigger that was given up for a lost page could have been saved into a closed volume, once the page came back.

## How it is checked

The simulator runs the real archiver nodes, with a stand-in for the files that reads every page and pack from the storage nodes. The checker takes what each record needs from the
committed log, and looks at every order and at every file that a node removes. So it trusts neither the labels nor the leader's list. The real files are left to the cluster tests.
