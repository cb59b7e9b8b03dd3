# Model checks of takeover

`ctest -R '^model'` runs both models in `tests/model`, in full and then without each rule in turn.

| Model | Size | States |
|---|---|---|
| `etcd_cluster.pml` | 2 clusters, 4 restarts | 378,135 |
| `takeover.pml` | 4 terms of 2 pages, 3 new etcd clusters, a decision | 343,939 |
| `takeover.pml` | 3 terms of 3 pages, 2 new etcd clusters, a decision, a retirement | 1,402,691 |

## The first attempt was too large

It tracked which of three disks held each page, and surveyed them one by one. On a busy shared machine 21 of its 22
searches had not ended after 40 s, not even with 2 terms. But disks matter only through what a search can see of them.
The model now says that a search must see each page that was on two disks when it began, and may see any other. That
covers every placement, wipe, rollback and order of surveys, as long as one disk at most is damaged or skipped. The
price is that this limit is assumed, and that repair and the reading of older pages are not modelled.

## What it found

The first rule for retired storage nodes was that a search may skip those that the newest page lists, and that writers
avoid a node once they hear that its retirement is committed. Both halves lose answered pages if the retired node still
runs and one other disk is wiped, which is only one failure.

- **`avoiding_retired`.** Page n retires node r. Page n+1 is written while n's commit is under way, so it may go to r
  and s. When s is wiped, the search finds n, skips r, and misses n+1. A page must be kept off the nodes that its own
  state lists, from the first such page on and in every later epoch.
- **`firm_retirement`.** A leader writes a page that retires r, and is deposed before the commit. Its successor knows
  nothing of that, and commits pages to r and s. When s is wiped, the orphan is the newest page, and says to skip r. A
  page may say so only if the retirement had been committed when it was written.

An operator's word to go on without a node is safe only for the search that it was given for. If it outlived that
search it would be the case `hearing_all`.

Counting opening pages as heads is harmless with three terms, and takes four to break.

## Witnesses

`witnesses.pml` checks which history a cold start takes. It was written before the code.

| Scenario | Size | States | Time on a busy machine |
|---|---|---|---|
| Backups and trial restores | 4 pages, 2 faults | 5,637,692 | 37 s |
| Retirements and clean ends | 4 pages, 2 faults | 2,927,556 | 26 s |

`lost_tail.pml` was not extended. Its pages lie on one line, and it already has 12.5 million states. Here they form a tree, and a page is written in
one step. A backup that could be taken at any time had passed 4.5 million states without trial restores, so it is always of the first page. Four pages are enough to
restore it twice. A fault may strike one host or all three.

The design said that a witness must lie on the way to the newest page or to a given-up head. That was not enough. Each of these has a counterexample:

| Rule | Without it |
|---|---|
| `placing_acknowledgements` | A bookmark's last page was compared with the newest by rank. One folder of a trial restore with a higher epoch then hid the last second. |
| `inheriting_heads` | After two salvages, a host that was off for both stopped a plain start, although its head had been given up. |
| `passing_over_given_up_pages` | A head that is given up under a running leader may outrank the living history. Its folder then gave the newest page. |
| `outranking` | A folder whose stamp lags is not refused, and its abandoned pages hid those of the salvage. |

The design's own rules have theirs too: `notes`, `naming_heads` (a generation number instead), `remembering_heads`, `keeping_unexplained_notes`, `hearing_retired_nodes` and
`keeping_to_nodes_in_service`. The search also showed that a folder's newest page must be a witness beside its stamp, or folders that are not yet stamped let a given-up one win.

One case is left in the limit: a whole host of a trial restore, bookmark included, that is carried back after a power cut. It hides the pages that nobody had noted.

Most of the broken assertions on the way were the checks' own, which asked for a start after faults that nothing promises it for. One misled for a while: the rule that a
clean end needs a sound node in service seemed to have a counterexample, but the full model failed in the same way then. It has none at this size, and is kept.
