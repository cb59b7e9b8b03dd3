# The first dump's volume has the second number

Status: open

**Found by** a model that wrote none of the code, checking reports of faults.

**How it showed.** A cluster's first dump was archived as `dump-000002-...`, with 2,147,483,649 in its manifest. Whoever checks the numbers misses a dump that never was.

**Likely cause,** by reading. `open_dump` raises the count of volumes before it adds it. The count is part of the log's state, so a fix must keep the numbers of stored dumps.

**Test.** `test_the_books_are_kept_as_the_manual_says.py::test_the_first_dumps_volume_has_the_first_number` is expected to fail.
