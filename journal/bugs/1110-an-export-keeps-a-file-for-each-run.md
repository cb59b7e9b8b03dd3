# An export of all runs keeps a file open for each

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Under a hard `ulimit -n` of 64 it exported 42 of 70 runs, and a repeat got no further.

**Cause.** `ExportFolder::open` took each run's lock until the process ended.

**Fix.** The folder owns the lock, and gives it back when that run is done.

**Cost.** None is known.

**Test.** `test_an_export_takes_more_runs_than_it_may_open_files` in `test_open_reader_bugs.py`. As first written it failed for another reason, since its runs had no records.
