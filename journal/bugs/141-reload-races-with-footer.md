# A node took its own footer for a file being copied back, and counted a false 0

Status: fixed

**Found by** a model that wrote none of the code, fixing the counting of copies.

**How it showed.** After a cold start `single_copy_blobs` was 0 for about 3 s while blobs had one copy. A test of cold starts failed often. It was in no release.

**Cause.** The fix of [24](024-files-copied-back.md) loads a file again when it grows. A listing could see the node's own footer before the append had returned. Loading added each blob again, which forgot that its partner lacked it. The race had been thought harmless.

**Fix.** A segment does not count as finished while the node appends to it, and a load leaves alone what the inventory has in that segment.

**Test.** The cold starts of `test_counting_copies.py`. No test forces the race.

**Cost.** None.
