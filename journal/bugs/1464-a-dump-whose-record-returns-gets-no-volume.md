# A dump whose record was given up and comes back cannot be archived

Status: open

**Found by** a model that wrote none of the code, trying to break the fix of [1451](1451-pages-of-a-roll-are-freed-by-the-other-run.md).

**How it shows.** The page that saved a dump is lost, and the run is archived with `--accept-losses`. The page and the packs come back. The repeated command fails with "neither folder has the dump", of a volume that was never written.
Nothing is deleted: the run's returned packs all stay on the disks. If the dump was saved after a roll, `get` does not give it either.

**Cause.** Once a run is archived, the command takes a dump that is in no volume for one whose volume is on tape.

**Not tried.** The log calls all of such a run's dump numbers archived, so it does not tell the two apart. To write the volume anyway could give one that is on tape a namesake without its packs.

**Test.** `test_a_dump_whose_record_returns_after_its_loss_was_accepted_is_archived` is expected to fail.
