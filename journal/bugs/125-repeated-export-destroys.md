# Repeating an export after a loss destroyed what only the export had

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A repeat replaced the right live time with one that lacked a pause. It wrote a file of gaps over a slightly
damaged one with the last copy of the samples. With a file gone and one of its records lost, it failed for good. By the code, a
failed repeat also took back `finished`.

**Cause.** A repeat took the cluster to know at least as much as the export.

**Fix.** A final live time stays while the log has holes. Where the history is in doubt too, the repeat refuses. A file that is
replaced by one with losses is kept as `.replaced-N`. A listed file is counted again before it is written, and may be short by
what is lost. It keeps its range, so that the next file's start stays known. A finished export stays so until its losses are
reviewed.

**Test.** `tests/cluster/test_repeated_exports.py`.

**Cost.** Reasoned: a file that is kept takes its space until the operator deletes it. Writing a file again reads its log pages
twice.
