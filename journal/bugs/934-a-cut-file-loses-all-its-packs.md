# An archived file without its index gives none of its packs

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** One folder lost a file of packs, and the other's copy lost only its index. No record read, though all their bytes were there.

**Cause.** A file's index is at its end, and its blobs have no headers (`blob_file.cpp`).

**Fix.** In format 2 of a file of blobs, each blob follows a copy of its entry. Where the index is damaged or cut off, readers and mendings go from one such copy to the next.

Files of format 1 are read and mended byte for byte as before, and gain nothing. They do not say where a blob begins, so each would take a search of the whole file for its checksum. That was not tried.

**Cost.** 48 bytes for each blob. A reader that meets a damaged index makes one small read for each blob of that file, once.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_the_last_copy_of_a_file_gives_its_packs_without_its_index`, `VolumeFiles.OneThatIsCutShortListsTheBlobsThatItStillHas` and `VolumeFiles.TheLastCopyIsMendedIfItHasLostOnlyItsIndex`.
