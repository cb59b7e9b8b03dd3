# Packs of runs that the log lacks are never freed

Status: open

**Found by** the simulator, which waited in vain for the disks to be free of packs.

**Cause.** Only a committed page orders a deletion, and only of a run that the log has. A run that a salvage gave up is in no volume.

**Fixed: runs that a salvage skipped.** `pluck release --run R --accept-losses` deletes their packs, as an accepted loss does: only files that the last look has seen, and only of this history or one that it gave up.
It is not automatic, since a lost disk may turn up with the pages that name them, and `salvage` promises to delete nothing.

**Cost.** One command for each such run. Nothing but the files' names tells which they are.

**Still open: a run whose start was never committed.** After a cold start its number is used again under another identity, so no order means its packs. Nothing was tried: by their names they cannot be told from those of another history.

**Test.** `test_the_samples_of_a_run_that_a_salvage_skipped_go_by_an_operators_word`. `FreedLog.ThePacksOfARunWhoseStartWasNeverCommittedAreFreed` is expected to fail. `DeletionChecker::pack_files` still leaves both kinds out.
