# Telling this cluster's own from everything else

## The problem

Storage nodes obeyed whoever had the highest page number. Every client and peer passed "orders" on, and the search for
the log's end took the highest epoch on any disk. Run, epoch and page numbers all start again on emptied folders and repeat
after a restore. `tests/cluster/test_identity.py` against 88ce916, all eight failing:

| Test | What 88ce916 did |
|---|---|
| A folder of a cluster that has released its run 1 | `get`: "record 1 of run 1 cannot be read" |
| A folder of a cluster with more leaders, for 3 s | The next `up` had not returned after 90 s |
| Folders that have changed nodes | `up` succeeded |
| A reader from before a reset | `verify` of the new run 1 failed |
| A slow release, over a reset and over a restore | Exit 0 in both |
| A folder from before a restore | "record 1 of run 2 cannot be read" |
| An export resumed after a restore | Exit 0, with records of both histories |

## Options, weighed on paper

A cluster identity alone settles a foreign folder, but not a restored backup, which has the same one.

| Option | Why not, or why |
|---|---|
| A random identity for each run, listed in each header until it is freed | A node may miss any number of releases, so the list has no bound. And it is not enough: a later folder's pages still outrank the restored log, its release of a run that both histories share still deletes it, and a backup made in a run gives both histories the same run. |
| A folder names its last committed page, and the leader looks that up | Exact, and nothing in the header. But a takeover would wait for reads, a lost page would leave a folder unjudged, and a vote between two logs would read the minority's, of which a third is missing. |
| **Eras** | A reset or a restore always brings a new etcd cluster, and within one no number repeats. So each etcd cluster draws an identity, and the header lists the last 16 with the place where each began. Every question is then a pure function of two small values. |

A run's identity is a hash of its era's and its number, so the header lists no runs. A release names the head that it
verified, which implies the run's identity and also covers the run that was open at the backup.

## Decisions that follow

- **Only the leader gives orders, for 500 ms after each swap.** Peers of one history looked safe at first. They are not: a
  node that was rolled back to before the fork accepts both histories, and would obey whichever it heard first.
- **A node waits to be confirmed** before it takes packs or repairs. The alternative was an era in every write. A builder
  that outlived a reset would then retry for ever. Waiting also leaves emptied folders empty until a leader has judged
  the log's end.
- **Pages are the exception,** since a leader must commit two before it may give orders. For those the writer judges the folder.
- **Stamps name committed places only.** A folder's newest page would be closer, but a deposed leader may write pages that
  no successor has, and an honest folder would look like another history's.
- **Stamps are renewed every 5 s while the log grows.** At first they changed only with the epoch, the run or the orders. A
  copy that was made in a run and started elsewhere then won the vote against the originals, which looked like its past.
- **Version 1 folders are adopted by writer.** Each leader's process names its pages with a random writer. A folder belongs
  to the head's chain if that chain has a page of the writer and epoch of its newest. Comparing the newest pages' own
  checksums would refuse a folder whose last page was never committed. The writers are logged, so later checks read nothing.

## What went wrong on the way

- A loading node added footers to unfinished segments, and so changed a foreign folder. They now wait for the confirmation.
- A stamp that was damaged under a running node stayed damaged. It is now rewritten whenever a blob is lost.
- A stamp that could not be read at the start, and could later, was taken for another folder's.

## Limits

- Two histories that part by less than 5 s, with no stop or takeover in the abandoned one, look like one. Nothing is
  deleted then, but the one with the higher epoch becomes the log.
- Runs from before the last 16 eras are freed by their number, and only in folders that a leader has confirmed.
- A blank folder belongs to the first leader that confirms it.
- A node notices within about a second that its folder was exchanged while it ran. It may have added files by then.
