# The ninth audit of changed tests

It is by a model that wrote none of the code, and covers the changes from 08ada396 to c728da63. It was done by reading.
Only the two scenarios of sick hosts and that of the stalled search were run, and their 12 cases passed. No mutation was run.

## What is looser

| Test or checker | What it no longer holds | What is left |
|---|---|---|
| `SickHosts.EachBuilderPullsFromOnlyOneAndTheirSamplesLeaveOnce` | It had three equally slow hosts, all pulled from. The third is now less slow, and must be spared. **No scenario now requires three hosts of a group to be pulled from,** though the product still does that for failed ones and for those whose parts take over 100 ms. Nor does one require that three equal hosts settle on two. | The same assertions for two hosts, and two new ones for the third. `relief_test.cpp` has the choice of three, but not their stand-ins. |
| The checker of refusals, on `client backlog` | It allows that answer without a flood, if the decision waited over a quarter of `max_wait` and its window left the buffer meanwhile. It does not ask where the decision waited, or why. | Such a decision could have heard `too_late` before. A new test has the excuse's three edges. |
| The same, on `prescaled` and on modules that are not installed | Both excuses are new, and ask the product's own `Menu` and `select_modules`. So they would agree with a fault in those. | Neither applies unless the log shows a prescale or such a module. Unit tests check both functions. |
| `checker/transcript.py` | `prescaled` is a well-formed reason in every cluster test. | A test's own assertions on its results. |
| `Golden.WhatIsStoredHasNoLaterField` | It covers `Accepted`, and no longer all of `PageBody`. | The old form would be wrong, since a body is now encoded in its header's format. The golden schemas pin each version. |
| The two tests of the disks' room | They set `dump_s = 0`, so they do not cover the default reserve of real links. | The menu's tests cover a reserve, with shorter dumps. |

## A change that broke other tests

[Bug 1832](bugs/1832-noise-is-sent-for-longer-than-the-buffer.md) made the detector `NOISY` 20 times slower. **The two tests that it names are as strict as before:** their bytes, disks, timeouts and assertions are the same, and neither is about the buffer's end.

But `harness/fillers.py` and `test_reserved_blocks.py` used that detector too. Their windows came to reach 15.6 s ahead, where 10 are allowed, and one sleep grew from 11 to 201 s. That affects `test_reserved_blocks.py`, and one test in each of `test_greedy_filler.py` and `test_room_can_be_won_back.py`. They need the former detector: see [bug 1860](bugs/1860-a-shared-detector-was-slowed-for-two-of-its-tests.md).

## The others

| Test | Verdict |
|---|---|
| `SickHosts.TheLossOfAnyConnectionToOneIsNoticedAtOnce` | As strict. It has two slow hosts, so stand-ins take turns. It submits up to eight triggers until its builder has the pull, and fails if that never happens. The connection is cut once, and the assertions and the 400 ms are the same, so that is no retry. |
| `AKeyIsKeptForAsLongAsASearchForItsRetryWaitsForAPage`, bug 1814 | Stricter. The stall grew from 3 to 6 s and follows the retention. The assertion and the mutation are the same. |
| `test_the_packages_changed_dir_is_refused.py` | The same. The lock only orders its two cases. It is taken first and so released last, after the clusters have ended. It does not order two checkouts on one machine. |
| `stage_meter_test.cpp` | As strict. The older cases keep their inputs and assertions, since the fixture's new branch needs a store time of 0. Both new cases require that a host is named. Only one also requires that it is forgotten. |
| `fetches_test.cpp` | Stricter. "Holds rows" became "they are due now". The older cases have too few rows to wait, and three new ones cover the wait. |
| `claim_book_test.cpp` | Stricter. One test of two margins became one of ten. None may be put off for longer than leaves it 2 s. |
| `AreWrittenOffOnceTheWaitHasKeptTooMuchLogUnderAnyLeaders` | The same assertions, at format 5 only. At format 6 the product now waits, and a new test and mutation demand that. |
| `AreWrittenOffThoughVolumesAreShort` | Stricter. It was expected to fail, and must now pass. |
| `test_a_readout_node_is_given_no_more_windows_than_it_can_be_told_of` | The same assertions, with holds of 120 s. With shorter ones that bound no longer applies, which `unsaved_bound_test.cpp` checks. |
| `unsaved_bound_test.cpp`, `pacing_test.cpp` | As exact, with the product's new figures: 16 for 8 million triggers, and 3 for 1 ms. |
| `key_index_test.cpp` | The same assertions, with no room for saved keys, which is the former behaviour. A new test has room. |
| `Golden.WhatIsRelayedUnchangedIsTheSameInEverySpokenVersion` | As strict. `Credit` left the list, and the relay encodes it anew. |
| `schemas.6` | Rewritten, as an unreleased version may be. No other golden file changed. |
| The simulator's ledger | Stricter. It checks the wait list of every eighth page, and that no trigger has a module that is not installed. Its cursor is the same where all are. |
| `ring_files_test.cpp` | Stricter. Each of two ways to copy must keep 20,000 frames. |
| `test_live_changes.py`, `test_manual.py` | Stricter |
| `cut_rule_test.cpp`, `inheritance_test.cpp`, `local_rings_test.cpp`, and the fixtures of the scenarios of classes, overload and the sequencer | The same. Their new options are off in the older cases. |
| `fake_log.h`, `archive_test.cpp` | As strict. They encode a body in the format that its header names. |
| `pytest.ini` | The same verdicts. The summary ends with the failures, and no longer lists expected ones. |
| The random trials, and all other files | Trials or tests were added, and none was removed. |

## Mutations

There were 609, and there are 679. **None went.** Each still quotes text that is in its file exactly once, white space aside. Thirteen were changed.

| Mutation | Verdict |
|---|---|
| "a saved decision is forgotten without a trace" | The same fault, but a unit test now has to catch it. No scenario is known to do so, since keys are kept for longer. |
| "a window near the buffer's end is put off" | A finer fault, of half a second, against the new test. |
| "no room is set aside for accepted triggers" | A wider fault, which lifts the reserve's bound too. So it does not show that each is needed by itself. |
| "full disks are blamed on the wait" | The same rule, in its new form: an archive that does not keep up forbids the write-off. |
| The other nine | The same faults, on rewritten lines. |
