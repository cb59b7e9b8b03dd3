# A refused folder's lent files are cut short

Status: fixed

**Found by** a model that wrote none of the code, trying the second fix of [278](278-restart-loses-lent-room.md), which caused it.

**How it showed.** A cluster was started with another cluster's folder, whose disk had once been full. The folder was refused, but two of its segments had shrunk from 256 to 24 KiB. Only zeros went. The manual says that nothing on such a folder changes.

**Cause.** `Inspector::add_footers` (`storage/inspector.cpp`) resumes loans unless the folder is refused, and another cluster's is refused only once a leader has spoken. With room on the disk, `Ballast::replenish` cuts them at once.

**Fix.** `Ballast::replenish` takes loans back only once this process has appended to the folder. A node stamps a folder as soon as it is confirmed, and writes nothing to a refused one. A write that needs the room still gets it, so a leader can open its log on a full disk.

**Test.** `test_identity.py`.

**Cost.** None.
