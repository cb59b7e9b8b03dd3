# The eighth audit of changed tests

Each section is by a model that wrote none of the code, and covers changes since 049bdfec.

## The bystanders' median

This is `test_a_module_in_trouble_makes_only_its_own_triggers_busy`, as [bug 1530](bugs/1530-a-median-that-measures-the-machine.md) changed it.

**The old check was wrong.** Its 100 ms is not among the promises, and the allowance for one stall cannot cover a machine that is slow throughout. That rests on the bug's table, which the audit did not measure again.

**The replacement was weaker in one way.** It took the greater of the medians before and after the trouble as the usual one. So a slowness that the trouble leaves behind excused itself. Throwaway changes of the dispatcher showed it, each run once. They held back bystanders' jobs once some job was late or lacked links.

| Jobs | Median before, in and after a narrow uplink, ms | Old check | Replacement | The two scenarios, of 12 cases | Now |
|---|---|---|---|---|---|
| As they are | 13, 12, 12 | Passes | Passes | None fails | Passes |
| Stay open for 100 ms in the trouble | 12, 56, 17 | Passes | Passes | 1 fails | Not run |
| Stay open for 100 ms from then on | 17, 53, 70 | Passes | Passes | 1 fails | Passes |
| Wait until 150 ms old in the trouble | 121 in it, and 15 at most outside | Not recorded | Fails | 4 fail | Not run |
| Wait until 150 ms old from then on | 11, 136, 142 | Fails | **Passes** | 4 fail | Fails |

With a paused node the last row came out the same. The two changes that end with the trouble then delayed nobody in the cluster.

The test now measures the usual median before the trouble. Only if that limit is missed does it measure again, in a new cluster, which shows a machine that has slowed and bears no trace of the trouble. With the scenarios, which caught all four changes, it is as strict as the old one.

## Restarts and live settings

| Test | Verdict |
|---|---|
| `test_format.py` | Stricter. Two waits became assertions, and hosts must now speak a raised format with no `down`. `--no-restart` keeps the earlier checks of a half-raised cluster as they were. |
| `test_mixed_builds.py` | The same. Its helper moved, and says "no" of a dead process, which fails the test as before. |
| `versions_test.cpp` | As strict. `Command` and `Head` left the list of what is relayed unchanged, since ed99aec1 encodes them anew. |
| The simulator's cluster and random trials | Trials were added, and none was removed. |

## The scribe, the porters and sick hosts

| Test | Verdict |
|---|---|
| `test_handover.py` | The same. The halting of a thread became a helper, and the limit is still 3 s. |
| The mutation of a hung porter | The same rule, under the variable's new name. |
| The simulator's checker of copies | As strict. A third copy that came from a holder must be on the disk when it is acknowledged, like any other. |
| `AtMostAFifthOfAGroupIsRelieved` | Replaced, since the bound is now two fifths. The new test is as exact. |
| The other older tests of `relief_test.cpp` | Unchanged, but their parts have no times, so they now judge lateness as at format 5. One new test and the scenarios cover the judging by times. The average, the bound and the spells are common to both. |
| `fetcher_test.cpp` | As strict for one connection, which is all that its model has. Only the scenarios use the further ones. |
| The callers of `put_page` | The same, with the checksum. |

## Later losses, archives and alarms

| Test | Verdict |
|---|---|
| Those of bugs 806, 1380, 1381, 1400 and 1453, which were expected to fail | Stricter. Each keeps its check and adds others. That of 1400 now salvages, as the fix requires. |
| That of bug 1263 | Its replacement compares whole manifests, where it asked only for success. It had no run that a salvage ended: see [1630](bugs/1630-a-remade-manifest-forgets-a-lost-end.md). |
| That of bug 1459 | The same check. Its name no longer says that nothing is written twice, which it never checked. |
| `DumpTest.AListTellsOfLostSamplesInADumpOfAnySize` | Narrower, since it marks its dump as a suspect by hand. A new test has the audit name dumps, and a cluster test joins the two for a small dump. None does for one of over 4 GiB. |
| `Dump.IsNotCompleteThoughItsSecondWriterNeverHeardOfTheFirstPass` | Stricter, since its window no longer has a gap that marks it anyway. It lost the assertion that the dump is unsaved before the second reboot. |
| `test_explain.py`, `test_the_live_demo_goes_on.py`, and the test of NFS locks | Stricter |
| Fixtures that encode page headers | As strict. They use the format that the header names. |

The author of this section changed the checker `StoredSamples`: see [1632](bugs/1632-a-checker-blames-a-page-for-later-samples.md).

## Rows and whole batches

| Test | Verdict |
|---|---|
| `absent_readout_test.cpp` | As strict in what it asserts, on fewer layouts. Two scenarios now run without builders that read local rings. With those put back, each failed for one of two seeds, and only because the promised trigger was saved early and complete. So the old form was wrong. |
| The checker of refusals | Looser in one case. It allows `backlog of late triggers is full` once the decision is late and its late rivals reach the product's bound. It counts late windows in order too, which the product does not. |
| `time_cover_test.cpp` | The lower bound, on which safety rests, is the same. The upper one is looser, since the new cover is. A new test holds two distant streams to their exact size. |
| `demand_test.cpp` | Its test of covers moved to `coarse_demand_test.cpp`, with the same two bounds and new ones for vetoes and for an empty end. |
| `draft_test.cpp`, `unsecured_test.cpp`, `inbox_test.cpp`, `scattered_backlog_test.cpp`, `claim_book_test.cpp`, `waiting_room_test.cpp` | Stricter. The same assertions hold for several rows at once, or cases were added. |
| `planner_test.cpp`, `backlog_memory_test.cpp`, `follower_test.cpp`, `sharing_watch_test.cpp` | The same, on the new types. |
| The random trials | Volleys were added, and nothing was removed. |
| Moved mutations | Those that were read take out the same rules. They were not run again. |

The auditor changed one checker, which [bug 1621](bugs/1621-a-checker-takes-a-left-over-page-for-a-leader.md) describes.

### Faults under load

A rig that shares no code with Pluck recorded what clients sent and heard, while hosts were cut off, paused, killed and wiped, runs rolled and links were excluded. It then read every record with its samples. It no longer excuses an `accepted` whose samples had gone. It allows `saved` alone only for a record with samples that were overwritten or unreachable. The machine was overloaded, so the runs say nothing of speed.

| Data hosts | Rate | Faults | Records | Broken promises |
|---|---|---|---|---|
| 8 | 30 kHz | 25 | 2,205,686 | None |
| 12 | 120 kHz | 15 | 5,736,967 | None |
| 8 | 30 kHz, of which 2% early and 2% late. A seventh was refused. | 24 | 2,245,177 | None |

## Hits

| Test | Verdict |
|---|---|
| `test_manual.py` | Stricter. It also demands the keys of `[hits]` in the manual. |
| `versions_test.cpp`, `load_test.cpp` | Stricter. They only gained messages and cases. |
| The mutation "a follower is not told what it missed" | The same fault, on the rewritten line. |

## The auditors' own changes

These were read by a model that wrote none of them, and not run with faults put in.

| Change | Verdict |
|---|---|
| The bystanders' second measurement | Right. It gives the verdict that always measuring a new cluster would, so it is no retry. |
| `StoredSamples`, bug 1632 | Looser only for a manifest that was first sent after the page, of which that page could not know. Whether the leader should have waited is still judged by the checker of gaps. |
| `reached_by`, bug 1621 | Looser only for the last page of an epoch, written before the rings were lost. Such a page shows no leader at work after the loss. |

## Two mutations that survived

Refusing a late backlog became so cheap that two scenarios of overload passed without credits. One now also requires that clients cut three quarters of a flood short. The other waits until a credit is in force before its stall, and requires that the stall exhausts it. No assertion was removed, and both mutations are caught again.
