# Two excluded links and a burst wedge every leader

Status: fixed

**Found by** a model that wrote none of the code, testing the trigger service.

**How it showed.** On 8 modules of 8,192 links, the first and last link were excluded, and 60,000 triggers were sent ahead of one window. All were accepted and none was saved. Each leader was silent for 6 s, and the next inherited the triggers.

**Cause.** To list a record's gaps, the planner searched once for every link between the first gap and the last, but paid its budget only for the gaps that it found.

**Fix.** `for_each_gap` walks the gaps, so links without any cost nothing. It came with the fix of [55](055-stalled-link-breaks-sharing.md).

**Test.** `test_long_steps.py::test_a_burst_on_wide_modules_with_excluded_links_costs_no_takeover`.

**Cost.** None, by reasoning.
