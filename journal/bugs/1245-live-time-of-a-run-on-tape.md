# The live time of a run on tape counts later runs

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [958](958-released-runs-log-is-never-freed.md).

**How it showed.** Run 1 stayed, and runs 2 to 4 were archived and taken away. `livetime --run 2` gave figures that were too large, beside its error.

**Cause.** Run 2's first page stays for run 1's sake. So the run was found, and the count went on past its freed end.

**Fix.** An archived run with freed pages at or after its start is refused unless a folder has a volume of it.

**Test.** `test_archived_runs_are_freed_between_runs_that_stay_and_all_read_as_before`.

**Cost.** None.
