# An old clean end hides the runs that a stand-in has saved

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** After `down`, one of two nodes in service stayed off, and a retired node was reinstated in its place. A run was saved. Later the node that was off came back, the other lost its disk and bookmark,
and the stand-in booted 5 s late. A leader started on the old log with no alarm, and the run's number was given again, in 8 runs of 8.

**Cause.** A clean end excuses two nodes that are no witnesses, since later pages go to three. The pages of a stand-in go to two.

**Fix.** A clean end excuses only one if a retired node that could have stood in is no witness. The doubt ends when that node answers.

**Test.** `test_an_old_clean_end_outruns_no_stand_in.py`.

**Cost.** With two nodes in service, a start after `down` without one of them, or without its disk and bookmark, now waits until every retired node runs on its own folder, as it does after a crash.
If one cannot, it needs `salvage`. A tester showed that for `reinstate --without` beside a new disk or a second retired node. The alarm says what to start. The fix leaves [359](359-a-disk-goes-back-beside-a-late-stand-in.md).
