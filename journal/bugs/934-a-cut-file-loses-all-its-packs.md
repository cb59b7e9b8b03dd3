# An archived file without its index gives none of its packs

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** One folder lost a file of packs, and the other's copy lost only its index. No record read, though all their bytes were there.

**Likely cause,** by reading. A file's index is at its end, and its blobs have no headers (`blob_file.cpp`).

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_the_last_copy_of_a_file_gives_its_packs_without_its_index` is expected to fail.
