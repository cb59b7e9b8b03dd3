# `salvage` takes bookmarks that went back with their folders as proof, and makes a second record

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** With storage-2 down, a trigger that it had seen accepted was saved and read as complete. After a power cut the
two other nodes came back with an old copy of their folders and bookmarks, which by default share a disk. The end was rightly
unknown. `salvage` then gave that trigger a second record, with its samples missing. Before the fix of bug 45, or with only the
folders rolled back, it gets none.

The fix of bug 83 has the same flaw. With storage-1 down, storage-2 was reinstated and two records were saved. After a power cut
storage-0 came back old with its bookmark, and storage-2 empty. The cluster started without those records and without
`log_end_unknown`, which was raised before that fix.

**Cause.** `is_surely_whole` (`trigger/standby/end_verdict.cpp:149`) believes any bookmark that has a page note and the right era.
It does not see that the bookmark is older than a page which the log names that node as holding.

**Fix.** A bookmark proves nothing if the newest page names its node as a holder of a later page than the bookmark knows of. That is the same sign by which an old folder
is told. Disks that all go back to just where the surviving log ends are bug 231.

**Test.** `test_salvage.py`.

**Cost.** None.
