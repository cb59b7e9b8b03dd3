# `runs` fails or hangs once many runs are archived

Status: fixed

Found by a model that wrote none of the code, and tested the limits.

**How it showed.** After 260 archived runs with comments of 1 KiB, `runs` shows the oldest as unknown and exits with 1. While thousands are being archived, it gives no answer. `runs --archive` works.

**Cause.** The log keeps 256 KiB of archived runs' lines, and `RunLister` never reads the folders. `list_runs` begins again whenever the log's first page has moved.

**Fix.** Only the runs whose pages were freed meanwhile are listed again. A run that the log has forgotten is summed up from the manifests of the first folder that has all of it.

**Cost.** `runs` reads the manifests of each forgotten run, and waits up to 30 s, once, for a folder that hangs.

**Test.** `test_many_archived_runs.py`. It does not have the thousands of runs that the hang needs; the finder's script listed 4,015 in 1.2 s. A first version waited in vain for every freed page to leave the disks, but a segment that is mostly in use keeps its few freed ones.
