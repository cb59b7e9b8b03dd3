# Swapped folders stop the archive

Status: fixed

**Found by** a model that wrote none of the code, testing the archive.

**How it shows.** After the two folders have exchanged their paths, nothing more is archived, and `pluck archive` does not mend that.

**Cause.** An archiver required each path to show the mark that the log has for that path.

**Fix.** The two folders must show the two marks, in either order. Logging the new paths was not chosen, since two hosts that disagree would do so in turn.

**Test.** `test_the_archive_goes_on_after_its_folders_have_exchanged_their_paths`.

**Cost.** None.
