# A retry stays `unknown` after the folders are back

Status: fixed

**Found by** a model that wrote none of the code, which tested the archive.

**How it showed.** A client retried a freed decision while both folders were unmounted, and rightly got `unknown`. It got that for as long as it kept asking after they were back.

**Cause.** The leader kept its empty list of the run's volumes until its folder's thread had been idle for 5 s.

**Fix.** A list holds only while the run's folder has the same disk, inode and time of change. A file's missing index is no longer remembered either.

**Left.** A dump's retry needs the volume that accepted it, and not only the dump's own. A volume whose manifest comes after it was listed is seen at the next listing.

**Test.** `test_a_retry_gets_its_record_as_soon_as_the_folders_are_back`.

**Cost.** One `stat` for each read from an archive, which was not timed.
