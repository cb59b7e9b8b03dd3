# Swapped folders stop the archive

Status: open

**Found by** a model that wrote none of the code, testing the archive.

**How it shows.** After the two folders have exchanged their paths, nothing more is archived, and `pluck archive` does not mend that.

**Likely cause,** by reading. The leader has the marks read again only if the set of paths has changed.

**Test.** `test_the_archive_goes_on_after_its_folders_have_exchanged_their_paths`. No fix has been tried.
