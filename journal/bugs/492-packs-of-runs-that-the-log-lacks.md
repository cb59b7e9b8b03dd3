# Packs of runs that the log lacks are never freed

Status: open

**Found by** the simulator, which waited in vain for the disks to be free of packs.

**Cause.** Only a committed page orders a deletion, and only of a run that the log has. A run that a salvage gave up is in no volume.

**Fix.** Not tried. The packs may be the last trace of records that an operator gave up, so their deletion should be a part of that word. Calling the skipped runs released would be one line. But a lost disk may turn up after the salvage, with the pages that name these packs, and `salvage` does not say that it deletes samples.

**Test.** `TwoDisksAndAnArchive.ThePacksOfARunThatASalvageGaveUpAreFreed` is expected to fail. `DeletionChecker::pack_files` leaves those runs out. Delete that with the fix.
