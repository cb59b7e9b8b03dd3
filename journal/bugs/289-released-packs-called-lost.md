# A retry of a released run's trigger was told that its record was not complete

Status: fixed

**Found by** the simulator, after the fix of [221](221-new-leader-says-saved-unchecked.md), which made it likelier.

**How it showed.** A new leader inherited a record, the stop of its run and the release together. It looked for the record's packs, found none, and answered a retry with `saved` and not complete.

**Cause.** The `PackMender` did not know that a released run's packs are meant to be gone.

**Fix.** It passes the records of a run whose release is committed.

**Test.** Seed 1995 of the simulator, which failed without the fix and passed with it.

**Cost.** None.
