# A dump is deleted if its manifest comes back while it is being archived

Status: fixed

**Found by** a model that wrote none of the code, testing the archive.

**How it showed.** A dump's disks were out when the archiver began, and back 1.6 s later. Its volume got 742 bytes of 2.6 MB and listed no loss, and the storage nodes deleted all of it.

**Cause.** Each manifest was read twice: once to follow it, and once to copy it. Only a failure of the second read was reported.

**Fix.** A manifest that the walk could not follow is lost for that attempt, whatever a later read would say, so all that it may name is spared. The index reads the records a third time, and would list no loss
if the disks were back by then. So an attempt now ends with a look at what it found lost, and writes no manifest if any of that is back.

The simulator had not seen this, because its archiver followed manifests with code of its own. It now runs the product's walk, and one of its faults makes any read find its blob lost.

**Test.** `test_a_manifest_that_returns_during_the_job_costs_no_samples`, `Archiving.BlobsThatVanishAndReturnBetweenTwoReadsAreArchivedInTheEnd`, and two mutations.

**Cost.** Each lost pack is asked for once more. A disk that returns in mid-job makes the archivers begin that volume again.
