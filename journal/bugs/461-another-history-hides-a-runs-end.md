# The volumes of another history hide where a run ends

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** A run was archived, restored from a backup of its first half, salvaged, and freed. `livetime` then exited with 1, and called some log pages lost that were the next run's.

**Cause.** A scan passes over freed pages that come after the run's last volume. The shelf took the folder's highest volume number for the last, and that belonged to the history that was given up.

**Fix.** The last volume is the highest of the run's own.

**Test.** `volume_shelf_test.cpp`. In a cluster it depends on how the page numbers fall in the catalog.
