# A dump that a salvage drops leaves its run `stored`

Status: open

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** A salvage dropped an empty dump of a run whose other volumes were archived and freed. `runs` then said `stored`, although the samples were only in the archive. With those volumes on tape, a follower gave 0 of 220 later records. The dump's segments stayed, and `status` said that nothing waited. `pluck archive --accept-losses` mends it, but says falsely that the dump was archived.

**Cause.** The fix of [860](860-a-saved-dump-passes-for-an-idle-tail.md) caused it: before it the run was `archived`. `DumpStage::log_a_record` erases the dump, and nobody calls `free_unused_dump_numbers`.

**Test.** None, since the one that was tried is not certain. It needs a snapshot of the disks after the run's volumes are freed and before the dump's window begins. It passed without the dump, and did not finish in 38 s with it.
