# The log is freed only from its start, and never by `release`

Status: open

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** On storage nodes of 8 MB, runs of small triggers were exported and released in turn. The ninth was refused altogether, since the log filled the disks. And the log of archived runs stayed behind one run that was not archived.

**Cause.** A release deletes only packs, and a page was freed only with all pages before it.

**Fixed: the log behind a run that stays.** The leader frees the pages of runs that are archived whole and have a successor, wherever they lie. It keeps what the catalog shows a staying run to need, and the last page of each catalog entry that leads there.
A reader of a stored run could now lose the head that it began with, so it goes on from the latest one.

| Option not taken | Why |
|---|---|
| Free those last pages too, and search by number as for a hole | Every read of the staying run would need all storage nodes to answer. |
| Free only whole entries of the head's catalog, with no reads | A run of ten pages could keep thousands. |
| Free volume by volume | The list of runs needs pages of a run until its last volume sums it up. |

**Cost.** Up to 256 ranges in each page, a few for each run that stays. Behind such a run, the latest run's log waits for the next start. It caused [1245](1245-live-time-of-a-run-on-tape.md).

**Still open: a file of pages is written again only once half of it is freed.** A first test with three archived runs among seven waited in vain. Giving those most of the pages still failed under load, so the test now gives each run its own files.

**Still open: `release` frees no log.** Nothing was built. Exports do not have the pages, which retries, `list` and `livetime` of a released run read, so deleting them would free what no copy holds. Archiving the released run frees them.

**Test.** `test_a_run_that_stays_pins_nothing_else.py`, `FreedLog.ARunThatStaysKeepsOnlyItsOwnPages` and `NeededPagesTest`. `test_a_released_run_gives_back_its_room_also_if_that_is_mostly_log` and `test_a_short_archived_run_gives_back_its_room_beside_a_long_one_that_stays` are expected to fail.
One case of `test_archived_runs_are_freed_between_runs_that_stay_and_all_read_as_before` may fail too. That depends on how many idle pages share a file with the moved ones.
