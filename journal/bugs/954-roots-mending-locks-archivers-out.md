# A mending by root locks the archivers out

Status: open

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** The cluster ran as an ordinary user. An archive disk was replaced, and root gave `pluck archive --new-folder`, which succeeded. No more of the open run was archived.

**Likely cause.** The run's folder is made as root with the mode 755 (`archiver/folder_pair.cpp`), and nothing hands it to the cluster's user.

**Fix.** Not tried yet.

**Test.** `test_the_archive_catches_up_after_root_has_mended_it` in `test_archivers_can_write_what_others_began.py` is expected to fail.
