# Archivers delete the draft of a running `pluck archive`

Status: fixed

**Found by** a model that wrote none of the code, which tried to break recent fixes.

**How it showed.** Given for an earlier run just after `[archive]` was added, the command exited with 1 and "No such file", 6 of 6 times. Nothing was lost.

**Cause.** `attempt_by_hand` is below every archiver's attempt, so `clear_attempts_before` takes the live draft for an abandoned one. The race is older than the command's drafts: before them it failed 5 of 6 times.

**Fix.** If its draft is gone, the command begins that volume again, and takes the archiver's if that is whole. Sparing the draft was not chosen, since one that a killed command has left may be what fills the disk.

**Test.** `test_the_command_succeeds_although_an_archiver_overtakes_it`.

**Cost.** Both may write the volume.
