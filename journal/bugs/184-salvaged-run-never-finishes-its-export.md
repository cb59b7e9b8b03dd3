# A salvaged run with a hole after its last record can never be exported to the end, or released

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Five storage folders were copied in a run and restored, and the start asked for `salvage`, as the manual says
it may. Pages just before the log's last were then in no folder. Each `export` failed with "The same command resumes the export"
and left the manifest unfinished, so `release --accept-losses` refused, and the run's space could never be freed. That showed in about a third of such restores.
The test gets there with two lost disks and one lost page. With the hole before the last record all
works, and 2fe2898 releases both.

**Cause.** `RunWatch::lost_tail` (`client/run_watch.cpp:54`), from the fix of bug 127, reads on from the last exported trigger and
passes no `Losses`, so a hole there is an error. `export/export.cpp:176` and `export/release.cpp:268` both fail on it.

**Fix.** The search for the run's last trigger goes on across holes, and counts their records as lost.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** None.
