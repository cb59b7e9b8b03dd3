# A damaged last page silently unsaved its records

Status: open

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** With one node down, the power failed just after `saved`, and one bit changed in both copies of the last page.
The cluster started with no alarm, and recorded the trigger again with all samples missing.

**Cause.** Two damaged copies can be just what a power cut leaves of a page that was being written, and the bookmarks were 250 ms
late.

**Fix.** Not in place. The plan is that a node syncs each page's number to a one-sector file beside its bookmark before it
acknowledges the page. Two nodes that lack a noted page then make the end unknown, and a torn page was never noted. Telling rot
from a tear by the bytes would miss a damaged header and a zeroed block.

**Test.** In `tests/cluster/test_damaged_end.py`, expected to fail.

**Cost.** None yet.

[A draft](../drafts/page-notes.patch) has each node sync a page's number beside its bookmark before it acknowledges the page, which would also
serve 45 and 83. It lacks the wait in `StorageNode::put`, and the simulator has not run on it.
