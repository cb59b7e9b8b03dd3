# The first dump's volume has the second number

Status: fixed

**Found by** a model that wrote none of the code, checking reports of faults.

**How it showed.** A cluster's first dump was archived as `dump-000002-...`, with 2,147,483,649 in its manifest. Whoever checks the numbers misses a dump that never was.

**Cause.** `open_dump` raised the count of volumes before it added it.

**Fix.** The log notes where its numbers begin. A cluster that has dumps of version 4 goes on as it began, so no stored dump changes its number.

**Test.** `test_the_first_dumps_volume_has_the_first_number`.

**Cost.** A byte in each page.
