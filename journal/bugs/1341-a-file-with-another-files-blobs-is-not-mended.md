# A file with another file's blobs is not mended

Status: open

**Found by** a model that wrote none of the code, trying the operator's tools.

**How it showed.** In one folder, a file of packs was overwritten with another. `pluck archive` said that no folder had a good copy, though the other verified.

**Cause.** The sound entries of both copies are pooled, and so were too many.

**Tried, and undone.** Commit cf4a79f7 tried each copy alone if the pool failed. A model that tried to break it showed that this overwrote the last sound copy of a file, where two files had exchanged their names in one folder and the other folder lacked one of them.
A further attempt must put the misplaced file aside first.

**Test.** `test_a_file_with_the_blobs_of_another_is_mended` is expected to fail. `test_mending_spares_the_last_copy_of_a_file_that_lies_under_another_name` guards against that attempt's fault.
