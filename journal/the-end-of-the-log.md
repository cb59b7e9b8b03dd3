# The end of the log after two lost disks

## The problem

Pages had two copies. With two of three disks wiped, 88ce916 either never started or could list nothing, although
two thirds of the blobs lived. Where only the newest pages were gone, its search would take the newest that it saw for the end.
One unreadable block in a log file kept a node from ever answering that search.

`tests/cluster/test_salvage.py` was run against 88ce916. Four tests timed out in `up` (two wiped disks, a lost tail, disks
that come back, folders copied in turn), one in `list` ("no storage node shows a good copy"), one waiting for a leader
after the repaired block, and one because `retire` never mentions a doubt. The eighth, a block first met at the start, was cut off unfinished.

## The third copy

| Option | Why or why not |
|---|---|
| Send three at once, commit on two | Not built. The three would share the leader's port, so large pages would commit later. |
| Leave it to repair | Not built. Repair gives a new blob 3 s, which would be the usual length of a lost tail. |
| **The writer sends it after the first two, and repair watches two partners** | Chosen. The entry header's run field, unused for pages, names the second partner, so a restart needs no search. |

The first version let commits go to a node that was behind with third copies. With one disk 400 ms slow, 6 of 1,000
simulated pages were delayed, where the test allows 5. Those bytes now count in the choice. The cost on real disks has not been measured apart.

`single_copy_blobs` counts a page once for each partner that lacks it. An exact count would have to walk those pages at every poll.

## Knowing that the end is unknown

The first design had a marker file of its own, and tickets by which a leader enrolled a node. The folder stamps made both
needless: nothing is repaired before a stamp, so an empty folder stays visibly empty through any number of restarts.

A leader that writes the doubt into the log was rejected. Its pages would outrank the real tail, and disks that were only
unplugged could no longer put things right. So nobody leads, and standbys hand the last page to readers.

Calling every stopped run a clean end was rejected too. A node that dies between runs would then vouch for an old end for as long as it is away.

The operator's word travels as a jump of the epoch by 10^9. It is then in etcd and in the opening page with no field of its own.

## What the model found

`tests/model/lost_tail.pml` broke two versions that had passed the simulator's seeds and the cluster tests.

1. The page after a clean end reached two nodes, the power failed, and the next search went on from it. The third node still showed
   the clean end. Now the opening page of every cold start waits for its third copy.
2. A clean end reached the third node but was never committed, and a takeover went on from the page before. Making every
   takeover wait for a third copy would cost up to a second when a host dies. So the end is announced first, and marked only once that is committed.

Writing the model also showed that a folder could be emptied and stamped while a page that it had acknowledged was still
uncommitted. A blank folder is now stamped only behind a newer page.

The model's first "no errors" was false comfort: the search had run out of memory. It is now split in two, of 5.7 and 12.5 million states.

## Damage to the last pages

With a bit flipped in every copy of the last six pages after a crash, the search took them for torn writes, and went on with 334
of 346 records. Nodes now report their newest damaged page. Three such copies, or a page two beyond the newest good one, are more
than a power cut leaves. The exception is a hedged page that is torn on three nodes at once, which asks for a salvage without need.

## Two findings that were the checker's

Of 3,000 fresh seeds, three failed after two lost disks, and in each the checker asked for more than is promised.

- In two, a salvage went on from a page that had reached one disk and was never committed. Copying it first would make an empty folder look
  like a witness if the salvage were then interrupted. The checker now allows such a page in a salvage alone, and requires that repair gives it a second copy.
- In one, the checker took the remains of a write that a node had answered with an error for a copy of a pack. It now leaves those out.

## Bookmarks

All the signs above lie in the folders, so folders that were lost together could leave none. Five cases resumed from an earlier end with
no alarm: the last two folders in service wiped, old copies with no newer one, a clean end on a node that stayed away, folders emptied
under running nodes, and a damaged last page on two nodes. With no page left, `salvage` refused.

| Option | Why or why not |
|---|---|
| A file on each trigger node | Not built. A search does not hear the other trigger nodes, so the one that had stayed away would go on alone. |
| Tell storage nodes of every commit | Not built. It is a message to each of 150 nodes, and it adds to idle traffic. |
| **Each storage node notes, outside its folder, its orders and the newest page that it has synced** | Chosen. A search hears every storage node anyway, and no commit waits for the file. |

A synced page may never have been committed, so it only makes its node no witness. The orders are committed, so they raise the doubt alone.

A fresh start and a restore look like the worst loss. Asking for `salvage` there would break both documented procedures, so the bookmark records
that `down` ended the log, and is passed over if all folders were then treated alike. `down` waits for that write, since nodes exit at once on a signal.
A `down` with no leader records nothing, so it hides no doubt.

Six of the seven tests in `tests/cluster/test_bookmarks.py` failed before. In four `up` succeeded, in one `salvage` refused, and in one there was no alarm.
The seventh damages the new file. The cases with running nodes and with two nodes are in `tests/sim/scenarios/bookmark_test.cpp`. The older scenarios
now lose the bookmarks with the disks, so that they still test the folders' own signs.

The model's scenario OLD has 1.1 million states. With a fifth page it has 8.6 million, and held too. Its first run found an epoch that is used again after two old disks
and no bookmark, which is the first limit below. The cost of the writes, at most four a second for pages, has not been measured apart.

## What is left

- A loss that no surviving folder or bookmark has heard of: two hosts that are lost with their system disks while the third was away, or whole
  machines rolled back. Those disks are then byte for byte what they were at the earlier end.
- Pages of the last quarter of a second before a power cut, if both copies are then damaged or rolled back and there is no third. They are what a torn write leaves.
  Only a further sync in every commit could tell. [That has since been added](bugs/019-damaged-last-page.md).
- If every folder in service is replaced by an empty one after a successful `down`, that is the documented fresh start. It gets an alarm, but goes on.
- A page that must wait for its third copy gives up on a node that is out, or after 1 s. One failed node must not stop the log.
