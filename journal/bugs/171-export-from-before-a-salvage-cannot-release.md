# `release --accept-losses` refuses an export that has the records which a salvage gave up

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A run of six records was stopped and exported twice. Two disks were lost in a crash, and `salvage` kept three
records. `release --accept-losses` with the two whole exports failed: "is listed with 6 records, but the run has 3 for it". With
no record in the lost tail it succeeded.

**Cause.** `tell_file` allows more records only for losses that the scan names (`export/file_tasks.cpp:93`), and a run's lost tail
is not among those.

**Fix.** `release` finds the run's lost tail once, and the comparison counts those numbers among the records that a file may have
beyond the cluster's. Without `--accept-losses` such a run is refused, as before.

**Test.** `test_readers_of_a_lost_end.py`.

**Cost.** Reasoned: releasing a run that was cut short reads its log once more.
