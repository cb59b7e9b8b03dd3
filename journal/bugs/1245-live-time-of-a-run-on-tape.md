# The live time of a run on tape counts later runs

Status: open

**Found by** a model that wrote none of the code, testing the fix of [958](958-released-runs-log-is-never-freed.md).

**How it showed.** An earlier run was not archived, and a later one was archived and moved to tape. `pluck livetime` gave 5.9 s for that run of 2.6 s, and exited with 1.

**Likely cause.** Its pages lie in a freed stretch of the log, so the reader does not see its end.

**Test.** None yet.
