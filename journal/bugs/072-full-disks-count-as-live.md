# Full disks counted as live time

Status: fixed

**Found by** a model that wrote none of the code, testing the monitor and live time.

**How it showed.** With records of 10 MB and full disks, all 75 triggers of a run were refused. The run was 100% live, and there was no `busy` alarm.

**Cause.** Admission refused by the record's size, but dead time and status asked only whether 1 MiB would fit.

**Fix.** Admission remembers the smallest record that it refused for room, until that fits. The time is dead for `storage` if the last record that was taken would not fit either, and otherwise counts as `large_backlog`. `storage` gives way to `large_backlog` 10 s after the last refusal, or a client that holds back while the cluster is busy would never try a smaller trigger.

**Test.** `test_livetime_on_full_disks.py`.

**Cost.** None in speed or format.
