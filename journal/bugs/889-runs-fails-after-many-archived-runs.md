# `runs` fails or hangs once many runs are archived

Status: open

Found by a model that wrote none of the code, and tested the limits.

**How it showed.** After 260 archived runs with comments of 1 KiB, `runs` shows the oldest as unknown and exits with 1. While thousands are being archived, it gives no answer. `runs --archive` works.

**Cause.** The log keeps 256 KiB of archived runs' lines, and `RunLister` never reads the folders. `list_runs` begins again whenever the log's first page has moved.

**A fix to try.** Take forgotten runs from their manifests. List again only the runs whose pages were freed meanwhile.

**Test.** None yet. One that rolled 260 runs showed the failure once, in 54 s. Twice it had not ended after three minutes on a busy machine, for a cause that is not known.
