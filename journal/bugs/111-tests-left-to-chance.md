# Tests that failed now and then

Status: fixed

**Found by** the project's own runs; see [reliable-tests.md](../reliable-tests.md).

**How it showed, cause and fix.**

| Test | Cause | Now |
|---|---|---|
| The tracks test | It counted the tracks of 3 s, which straddle two rounds, so the count depended on the time of day. Three records at each end might also not cover a track that nobody triggered on. | It takes 6 s, and requires exactly one track from each module in the whole round among them. It leaves out records by their time. |
| `test_links_on_tai_are_named_with_their_offset` read 36.8 s | Reasoned: the log keeps the lead of one packet over the time at which it was read, and the test's own sender, a Python thread, was late. | The logged lead may fall short by the sender's measured delay and the probe's loss. The alarm must still read 36.9 or 37.0. |
| Any test in a stall of the machine | With every node frozen, 1 and 1.5 s refused nothing. 2.5 s, which is over `max_wait_s`, rightly gave `busy`. | The history check allows `busy` and a true `too_late` during a loss of 2 s or more that the probe has measured, and for 2 s after it. |
| `AFloodingClientsRetries…` under Clang | Its flood paused; see reliable-tests.md | Unchanged. Built with Clang 19, without optimisation, it passes with both seeds. |
| `test_two_disks_wiped_after_a_clean_stop…` lost four scattered pages once | Most likely [141](141-reload-races-with-footer.md), which that build had, but not proven. A second segment takes pages only while the first is busy, so it holds a few scattered ones. Loading it again made the node forget that its partners lacked them, so `down` did not wait. | Unchanged. It passed 18 of 18 times at a load above 90, half of them with pauses of the storage nodes. |

**Test.** Those, and `test_a_machine_that_stood_still_excuses_only_the_overload_of_that_time`.

**Cost.** The tracks test takes 3 s longer. A stall can still fail a test that compares its answers itself, or that adds a shorter stall to a fault of its own.

**Second review.** A stall excused a refusal at any later time, and `busy` even where `max_wait_s` was 600. Now the answer must come within 2 s and the
stall's length of its end, and for `busy` the stall must reach `max_wait_s` or a `hold_s` that the test has set.

**Left.** The probe syncs on the cluster's disk, so a build that blocks that disk for 2 s excuses its own refusals. Counting only the probe's sleep would fail sound
builds on a busy disk, so each use of the excuse gives a warning instead. The TAI test still adds the sender's delay to the probe's loss, so after a stall of 1 s a
logged lead that is 2 s short passes. The larger of the two would be no true bound: one packet can be sent late and then read late.
