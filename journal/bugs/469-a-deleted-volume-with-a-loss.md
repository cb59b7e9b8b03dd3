# A loss cannot be accepted once its volume is deleted

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** With a volume that lists a lost page gone from both folders, `pluck archive --accept-losses` refuses, and no later page of the log is freed. It works once the volume is back in one folder.

**Fixed in part.** `runs` said `stored` of such a run, although the storage nodes had freed its other volumes. It now says `archived` once each volume is freed or kept only for a loss.

**Cause.** Accepting frees what the storage nodes still have of the volume, so the command must see a copy. The log no longer has the volume's bounds, from which it could be written again.

**Fix.** The log keeps the bounds of a volume that lacks a page, and frees none of its pages. The cluster then has all that the volume had, so `--accept-losses` writes it again.

**Test.** `test_a_loss_can_be_accepted_after_its_volume_was_deleted`.

**Cost.** One more list in version 5 of the page, of up to 32 volumes. A further one, one that an earlier release archived, one of a released run, or one that lacks only packs must still be put back. The last kind keeps no log.

**Tried, and not taken.** Giving up only the lost pages, without the volume, freed the log. But the volume's packs and the alarm stayed, and it was a second way to release.
