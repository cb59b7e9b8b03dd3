# A stall around another link's gap is counted short

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes.

**How it showed.** Link 0 stalled for 1.7 s, which is under `link_wait_s`. Link 1 of the same module dropped 0.7 s in the middle of that. The record
listed both gaps, but the module was dead for only 1.03 s. With stalls of 0.8 s every 1.3 s beside a link that dropped 30%, it was dead for 4.75 s
of 8.1, where the record lacked 6.03. 2fe2898 and 4f80566 count the whole stall.

**Cause.** The fix of [75](075-coincident-gaps.md). A stall is reported when it ends. `Skips::add` (`trigger/admission/dead_time_log.cpp:98`) takes out of it
what was `placed` before, and `log_skips` (`:137`) logs the rest as one stretch of its total length, up to its end. That covers the stretch that was
taken out, and readers count an overlap once, so it is subtracted twice.

**Fix.** A gap of 0.1 s or more that encloses one which is placed already is logged whole, in its true place.

**Test.** `test_a_stall_around_another_links_gap_is_all_dead.py`.

**Cost.** None.
