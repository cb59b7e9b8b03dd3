# A disk that comes back after its loss was accepted is emptied of that run

Status: fixed

**Found by** a model that wrote none of the code, trying the documented limits. [307](307-release-misses-what-returns-after-its-last-look.md) had left it.

**How it showed.** Two disks were out, and a run was freed with `--accept-losses`. They were put back, and the nodes deleted the packs that only they had, with no word.

**Cause.** The order names only the run.

**Fix.** The log lists the volumes that were freed with an accepted loss, and no order frees those by their numbers. A node deletes only the files that it had, in the same process,
before the command that accepted the loss. The last look has seen those. All else stays, is served and repaired, and raises an alarm.
Repeating `pluck archive --accept-losses` puts what was lost into a supplement, and frees the rest. For a run that is only in exports, repeating the release gives the packs up.

| Option not taken | Why |
|---|---|
| Go on sparing the lost packs by name | The set has 64 ranges, so after a real loss it covers most of the run. The packs of a lost page have no known names. |
| Delete what is there when the order first arrives | A disk that returns hears it for the first time too. |
| Put each node's signs from the last look into the order | Every page would repeat them for 153 nodes, or they would go with the leader. |

**Test.** `test_a_pack_that_returns_after_its_loss_was_accepted_is_kept`, and `AnAcceptedLossFreesNothingOfItsVolumeByNumber`.

**Cost.** Three bytes in each page. A node that restarts before it has deleted such a run keeps the rest, with that alarm, until the command is repeated.
Log pages that return were still deleted: see [1043](1043-a-page-that-returns-after-its-loss-was-accepted.md).
