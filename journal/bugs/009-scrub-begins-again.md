# The scrub begins again at each start

Status: open

**Found by** a model that wrote none of the code, following up leads from other testers.

**How it showed.** A node that was restarted every 10 s read its store four times over, and never came to a damaged file near the end.

**Cause.** The scrub's place is only in memory.

**Fix.** None was tried, for lack of time. The number of the segment in hand should be kept in the folder, and a start should go on from there.

**Test.** `test_the_scrub_reaches_the_last_file_of_a_node_that_keeps_restarting` in `test_copies_on_odd_disks.py`, which is expected to fail.

**Cost.** None so far.
