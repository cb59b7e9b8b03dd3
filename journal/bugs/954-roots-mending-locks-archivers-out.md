# A mending by root locks the archivers out

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** The cluster ran as an ordinary user. An archive disk was replaced, and root gave `pluck archive --new-folder`, which succeeded. No more of the open run was archived.

**Cause.** The run's folder is made as root with the mode 755 (`archiver/folder_pair.cpp`), and nothing hands it to the cluster's user.

**Fix.** The rule of bug 833: what root makes goes to the owner of the folder that it is in. So the archive's folders must belong to the cluster's user, or be shared with its group, as the manual now says.

**Cost.** None.

**Test.** `test_the_archive_catches_up_after_root_has_mended_it` in `test_archivers_can_write_what_others_began.py`.
