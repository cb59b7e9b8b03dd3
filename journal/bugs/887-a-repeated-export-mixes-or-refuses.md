# A repeated export mixes a dump with records, or refuses what came back

Status: fixed

Found by a model that wrote none of the code, and tested the manual and earlier leads.

**How it showed.** A dump that reached the archive after a first export went into a file with other records. After a run's last volume came back, the repeat asked for a new folder.

**Cause.** A file could span a lost dump. And files with a wrong live time were refused rather than written again.

**Fix.** No file spans a dump that the scan has passed over, or grows over one. Files with a wrong live time are written again, unless that would lose data. A dump whose own volume and whose decision's volume are both away is not known to be one, so a file may still span it.

**Test.** In tests/cluster/test_whole_answers.py, `test_a_dump_that_reaches_the_archive_after_an_export_gets_its_own_file` and the first test of 885. test_exported_live_time.py asserted the refusal, and now asserts the right live time in the old folder.

**Cost.** Such a repeat writes every file again.
