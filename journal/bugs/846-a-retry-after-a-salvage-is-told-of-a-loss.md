# A retry after a salvage is told that an archived record is incomplete

Status: fixed

**Found by** the simulator, whose checker was then taught to excuse it, and again by the test of [bug 844](844-a-salvage-loses-archived-records.md).

**How it shows.** After that bug's steps, a retry of one of the last records gets `saved` with `complete` false, although `get` gives it whole.

**Cause.** A new leader checks the packs of the records in the newest pages. `PackMender` asks only the storage nodes, and logs a record as damaged if they all lack a pack.

**Fix.** In a salvaged log, the leader asks the forgotten volumes before it calls a pack lost, and stores one that is there on the nodes again. A folder that cannot be read leaves the question open.

**Test.** `test_retries_call_those_records_complete`. The simulator's excuse is deleted. The finder's script passes once it takes the origin from a volume's new name, which has the run.

**Cost.** None in a log that was never salvaged.
