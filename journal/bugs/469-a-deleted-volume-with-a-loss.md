# A loss cannot be accepted once its volume is deleted

Status: open

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** With a volume that lists a lost page gone from both folders, `pluck archive --accept-losses` refuses, and no later page of the log is freed. It works once the volume is back in one folder.

**Fixed in part.** `runs` said `stored` of such a run, although the storage nodes had freed its other volumes. It now says `archived` once each volume is freed or kept only for a loss.

**Cause.** Accepting frees what the storage nodes still have of the volume, so the command must see a copy. The log no longer has the volume's bounds, from which it could be written again.

**What is left.** Keep the bounds of such a volume in the log until its loss is accepted. That changes the page's format.

**Test.** `test_archive_changes.py::test_a_loss_can_be_accepted_after_its_volume_was_deleted` is expected to fail.

**Tried, and not taken.** [This patch](469-giving-up-only-the-pages.patch) lets `--accept-losses` give up the run's lost pages without the volume, so that later pages are freed. Its test passed.
But the volume's packs and the alarm stay, so it adds a second way to release and still needs the fix above.
