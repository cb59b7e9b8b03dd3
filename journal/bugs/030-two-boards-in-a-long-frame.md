# With long frames a change of sender left no gap

Status: fixed

**Found by** a model that wrote none of the code, following up leads.

**How it showed.** At 10 ms a sample, a complete record had 100 samples of one board and 200 of the next.

**Cause.** The sorter made the gap by moving on to the frame's end. That lay over 100 ms ahead, which it then took for a step of the host's clock, and undid.

**Fix.** The ring's writer makes the gap, as it does between two passes of a clock. So it also outlives the link process.

**Test.** `test_two_passes.py::test_a_change_of_board_leaves_a_gap_also_in_a_long_frame`.

**Cost.** None, by reasoning.
