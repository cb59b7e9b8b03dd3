# Deleted or replaced rings are not kept for a dump

Status: fixed

**Found by** reading.

**Cause.** The test for a file's claims read only the Keep, and a dump's are not in that.

**Fix.** One function asks for both.

**Test.** `RingFiles.ADumpAloneKeepsThemFromBeingDeletedOrReplaced`.
