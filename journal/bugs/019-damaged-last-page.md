# A damaged last page silently unsaved its records

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** With one node down, the power failed just after `saved`, and one bit changed in both copies of the last page.
The cluster started with no alarm, and recorded the trigger again with all samples missing.

**Cause.** Two damaged copies can be just what a power cut leaves of a page that was being written, and the bookmarks were 250 ms
late.

**Fix.** A node syncs a page's number to a one-sector file beside its bookmark before it acknowledges the page. A node that lacks a
page which it has noted is no witness, so two of them make the end unknown. A torn page was never noted, so a power cut needs no
operator. Telling rot from a tear by the bytes would cost no sync, but misses a damaged header and a zeroed block.

A first draft went on without a note that failed or took 0.5 s, noted nothing before a leader had confirmed the folder, and forgot
the note at a restart. A note that stayed behind could then have been taken as proof that no later page exists, which bugs 45 and 83
need. Now a note that cannot be written is removed, and a node that cannot do that either takes no pages and raises an alarm. The
file stays open, so a shortage of descriptors does not stop the log.

**Test.** `test_a_saved_record_does_not_silently_go_with_the_last_pages` in `tests/cluster/test_salvage.py`, and
`tests/unit/storage/page_note_test.cpp`. The simulator now lets every copy of the last pages rot after a power cut, in random trials and
in `ALastPageThatRotsAfterAPowerCutIsNotTakenForATornWrite`.

**Cost.** Reasoned: each commit waits for one more `fdatasync` of an overwritten sector, on the disk of `cluster.dir`, on two nodes
at once. A node whose `cluster.dir` is read-only or hangs takes no pages, where it used to go on.
