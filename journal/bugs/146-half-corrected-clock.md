# A clock that is half corrected, or overcorrected, is believed at once

Status: open

**Found by** a model that wrote none of the code, testing the fixes to links.

**How it showed.** A UDP link was 200 ms behind for 0.3 s and then 64 ms behind for 0.3 s. A record in the second stretch held samples of another time. So did one after 80 ms ahead and then 64 ms behind.

**Cause.** `LeapWatch::judge_in_leap` takes any jump of over half the leap for the return, with no upper bound. Its test of the pace allows lateness of half a leap back, and any lateness after a leap ahead.

**Fix.** None yet. A jump that misses the leap's size by more than the slack, and that no loss explains, could change the leap's size instead of ending it.

**Test.** `test_half_corrected_clocks.py`.
