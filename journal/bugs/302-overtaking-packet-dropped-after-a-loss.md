# A packet that overtakes others just after a loss is sometimes dropped

Status: open

**Found by** the project's own test of bug 51, in a full run of the tests.

**How it showed.** One packet of 8 samples was lost, and two later ones, 13 packets apart, changed places. The one that came early was dropped too, and listed as a `link_gap`. It does not show every time.

**Cause.** Not traced. The fix of bug 256 drops a packet that comes well before its timestamp as a stray, and may be the cause.

**Fix.** Not tried yet.

**Test.** `test_good_packets.py::test_a_swap_after_a_loss_in_its_frame_costs_nothing_more`, which is expected to fail at times.
