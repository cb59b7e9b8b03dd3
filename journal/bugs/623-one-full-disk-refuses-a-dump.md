# One readout host's full disk refuses a whole dump

Status: fixed

**Found by** a model that wrote none of the code.

**Cause.** Admission wanted room on each writer's own host, although writers go to another disk.

**Fix.** [Another host may stand in](../when-a-dumps-gap-is-final.md#a-full-disk).

**Test.** `Dumps.AreTakenAndCompleteAlthoughOneHostsDiskIsFull`.
