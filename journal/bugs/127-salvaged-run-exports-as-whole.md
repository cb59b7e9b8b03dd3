# The export of a run that a salvage cut short passed as whole

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Three of six saved records went with the end of the log. After `salvage`, `export` exited with 0 and named no
loss, and `release` said that both copies held all of the run.

**Cause.** That the run was cut short only caused a warning.

**Fix.** `export` lists the records after the run's last trigger as lost, and exits with 1. `release` asks the cluster too, since
an earlier export does not name the loss, and needs `--accept-losses`. Other readers still warn.

**Test.** The last test of `tests/cluster/test_export_histories.py`.

**Cost.** A run that was open at a salvage needs `--accept-losses` even if it had no more records, which nobody can know.
