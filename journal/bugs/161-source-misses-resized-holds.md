# A running source missed hold areas of another size

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** An outside source ran on across `pluck down`, an edit of `hold_s`, and `pluck up`. Then the builders stalled and the readout process was frozen for longer than the buffer, and an accepted trigger was saved with all its samples `overwritten`.

**Cause.** `hold_s` is part of the hold areas' identity but not of the rings'. So the source took the new rings, and silently never mapped the hold areas.

**Fix.** A writer works out their layout from the file's size, and checks it against the file's identity. To make `check()` fail instead would have ended a source whose samples were arriving.

**Test.** `test_a_source_keeps_claims_after_hold_s_has_changed.py`.

**Cost.** None, by reasoning.
