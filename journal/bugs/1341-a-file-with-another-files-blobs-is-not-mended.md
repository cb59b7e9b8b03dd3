# A file with another file's blobs is not mended

Status: fixed

**Found by** a model that wrote none of the code, trying the operator's tools.

**How it showed.** In one folder, a file of packs was overwritten with another. `pluck archive` said that no folder had a good copy, though the other verified.

**Cause.** The sound entries of both copies are pooled, and so were too many.

**Fix.** If the pool fails, each copy is tried alone. The result must still have the manifest's size and checksum.

**Cost.** A file that is beyond mending is tried three times.

**Test.** `test_a_file_with_the_blobs_of_another_is_mended`.
