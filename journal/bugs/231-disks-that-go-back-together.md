# Disks that all go back to one moment pass for a power cut

Status: open

**Found by** the model that fixed bug 192, as what that fix leaves.

**How it showed.** With storage-2 down, an accepted trigger was saved and read as complete. After a power cut both other nodes came back with folders and
bookmarks from before that, but no older than the last page of storage-2. The cluster started, and gave the trigger a second record, with its samples missing.

**Cause.** Nothing that is left has heard of the first record.

**Fix.** Every host now keeps a note of the latest commit, so the case as it was found asks for a salvage. What is left is a loss that no host which the
start hears has noted: that of the last second, or one whose notes went back too. Every byte on every disk is then what a power cut at that earlier moment would have left, and after that one the
cluster must start by itself and record its accepted triggers. The only prevention is a third witness of each commit, which would stop saving whenever one of three storage
nodes is down.

**Test.** The two cases of `test_all_disks_with_a_record_go_back` in `test_salvage.py`.

**What is left, on real processes.** A model that wrote none of the code had two hosts lose their last 0.3 s in a power cut, while the third storage node lagged. 67 saved records vanished with no alarm, and `verify` passed.
`test_a_saved_record_reads_or_its_loss_is_told.py::test_two_disks_lose_their_last_writes_while_the_third_host_lags` is expected to fail.

**Cost.** None.
