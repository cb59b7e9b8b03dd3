# An old clean end hides the runs that a stand-in has saved

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** After `down`, one of two nodes in service stayed off, and a retired node was reinstated in its place. A run was saved. Later the node that was off came back, the other lost its disk and bookmark,
and the stand-in booted 5 s late. A leader started on the old log with no alarm, and the run's number was given again, in 8 runs of 8.

**Cause.** A clean end excuses two nodes that are no witnesses, since later pages go to three. The pages of a stand-in go to two.

**Fix.** A clean end excuses only one if a retired node that could have stood in is no witness. The doubt ends when that node answers.

**Test.** `test_an_old_clean_end_outruns_no_stand_in.py`.

**Cost.** With two nodes in service beside a retired one that is gone for good, a disk that is lost with its bookmark needs `salvage` after `down`, as it does after a crash.
