# A dump that a salvage drops leaves its run `stored`

Status: fixed

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** A salvage dropped an empty dump of a run whose other volumes were archived and freed. `runs` then said `stored`, although the samples were only in the archive. With those volumes on tape, a follower gave 0 of 220 later records. The dump's segments stayed, and `status` said that nothing waited. `pluck archive --accept-losses` mends it, but says falsely that the dump was archived.

**Cause.** The fix of [860](860-a-saved-dump-passes-for-an-idle-tail.md) caused it: before it the run was `archived`. `DumpStage::log_a_record` erases the dump, and nobody calls `free_unused_dump_numbers`.

**Fix.** `drop_dump` does both.

**Test.** `ARunIsArchivedOnceItsLastDumpIsDropped`, on the log's state. A cluster test was tried, and was not certain: it needs a snapshot of the disks after the run's volumes are freed and before the dump's window begins.

**Cost.** None.
