# A node that was retired while it was sick stays in the way

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of cold starts, retirement and export.

**How it showed.** A node whose disk was unmounted, or which hung, was retired, and no blob had a single copy. Every later `up`
failed over its disk and advised `retire`, which changed nothing. Dropping a hung node from the file was refused, and beginning
anew ended in `log_end_unknown`. All three worked at 2fe2898.

**Cause.** The fix of bug 25 writes `NAME.draining` if the node's process exists (`launch/host.cpp:131`), and removes it only once
that node reports `repairing` as 0 (`launch/draining.cpp:20`). A node that hangs, has died since or has its disk out never does.

**Fix.** A node that is silent, or whose disk is out, also counts as drained once there are no single copies, if every other storage node answers. With two absent nodes the note stays, since they may share blobs that nobody else knows of.

**Test.** `test_sick_retired_nodes.py`.

**Cost.** None. The bug was in no release.
