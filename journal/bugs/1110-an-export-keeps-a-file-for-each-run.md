# An export of all runs keeps a file open for each

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Under a hard `ulimit -n` of 64 it exported 42 of 70 runs, and a repeat got no further.

**Cause.** `ExportFolder::open` takes each run's lock until the process ends.

**Fix.** Not tried yet.

**Test.** `test_an_export_takes_more_runs_than_it_may_open_files` in `test_open_reader_bugs.py` is expected to fail.
