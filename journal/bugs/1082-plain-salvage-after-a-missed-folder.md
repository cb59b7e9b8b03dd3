# A plain `salvage` was accepted after a restore that missed a folder

Status: fixed

**Found by** a model that saw it once, as a lead. The model that took it up found this way to it by reading, and cannot say whether it is the same.

**How it showed.** A restore missed a data host's folder, which had pages from before the backup and none from after it. `salvage --yes` went on without asking which history was meant.

**Cause.** A bookmark counts its era's first stamp as acknowledged. That lay beyond the newest page that was left, so the missed folder seemed to have gone back like the rest, and the restore seemed whole.

**Fix.** A folder has not gone back from a place that its own stamp has reached.

**Test.** `test_a_plain_salvage_is_refused_if_the_missed_folder_has_only_old_pages`. It deletes the folder's later pages, if chance has given it any.

**Cost.** None.
