# A restore that misses a folder still passes unseen after a power cut

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of starts, restores and retiring.

**How it showed.** 17 storage nodes, 14 of them on data hosts. The run was stopped, the data hosts were backed up, the run
was released, and the power failed. The data hosts were restored. A leader started with no `log_end_unknown`, and deleted
every restored pack. The same happened with a `down` and `up` between the release and the power cut. With a `run start` there
instead, the start waits.

**Cause.** `Bookmark::stamped` is set only when orders are obeyed (`storage/storage_node.cpp:41`), when their own stamp is
not yet written, so it is always one behind. After a start it is empty: `StampFile::synced_` knows only this process's
writes, and `on_obeyed` (`storage/bookmark_keeper.cpp:32`) overwrites the stored value. The fix of bug 225 passes its test
because `down` gives further orders.

**Fix.** The bookmark is moved when a stamp has been synced, and keeps that place within an era.

**Test.** `test_restores.py`.

**Cost.** One more write of the bookmark for each stamp.
