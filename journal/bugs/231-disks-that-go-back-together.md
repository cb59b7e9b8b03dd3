# Disks that all go back to one moment pass for a power cut

Status: open

**Found by** the model that fixed bug 192, as what that fix leaves.

**How it showed.** With storage-2 down, an accepted trigger was saved and read as complete. After a power cut both other nodes came back with folders and
bookmarks from before that, but no older than the last page of storage-2. The cluster started, and gave the trigger a second record, with its samples missing.

**Cause.** Nothing that is left has heard of the first record.

**Fix.** None is possible at the start. Every byte on every disk is what a power cut at that earlier moment would have left, and after that one the
cluster must start by itself and record its accepted triggers. The only prevention is a third witness of each commit, which would stop saving whenever one of three storage
nodes is down.

**Test.** Expected to fail: the last test of `test_salvage_makes_no_second_record.py`.

**Cost.** None.
