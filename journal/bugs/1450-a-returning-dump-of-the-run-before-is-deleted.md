# A dump that was saved after a roll is deleted when its disk returns

Status: fixed

**Found by** a model that wrote none of the code, replacing disks.

**How it showed.** A dump of run 1 was saved in run 2. Both disks with its packs were replaced, its volume was archived with the loss listed, and the log was freed. One disk came back. Within seconds the archivers had every copy deleted, with no supplement and no command.
After an accepted loss, the command that the alarm advises did the same.

**Cause.** A supplement's walk scanned the run's log for the dump's record. That page lies beyond the run's ordinary volumes, and a scan passes over such pages once they are freed. So the walk met no record and no hole, and reported that no pack was lost.

**Fix.** For a volume of dumps that is archived, the walk also takes the records' pages from that volume. If it still finds fewer records than the volume has, it fails, and nothing is freed.
At first a lost page waived that check, which left [1463](1463-returned-packs-are-deleted-if-the-folders-have-moved.md).

**Cost.** Each look for a supplement reads those pages.

**Test.** `test_a_pack_that_returns_is_archived_though_its_dump_was_saved_in_the_next_run`, for the archivers and for the command. Its first form passed without the fix, since a long buffer kept the log from being freed.
The finder's script now holds with no command, and with the command with and without `--accept-losses`.
