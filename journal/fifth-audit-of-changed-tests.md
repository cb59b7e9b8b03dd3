# Fifth audit of changed tests

A model that wrote none of the changes read them, without running anything: all changes to tests since 2caa70ae, and two that the [fourth audit](fourth-audit-of-changed-tests.md) left unchecked.

| Test and change | Was the old one wrong? | Is the new one as strict? | Smallest edit |
|---|---|---|---|
| `test_archived_runs_are_freed_between_runs_that_stay_and_all_read_as_before` archives runs 6 and 7 before its last wait. | No. It failed on open bug [958](bugs/958-released-runs-log-is-never-freed.md), and its workload was changed. | **No.** It no longer shows that the moved pages of runs 1 and 4 go while run 6 stays. The new expected failure has no moved pages. | Keep the old ending as a second case, with `open_bug(958, ..., always_shows=False)`. Put `await_freed(..., 5)` in `known_bug()`. |
| `test_space_comes_back_also_on_a_node_that_was_down` plays bursts of 10, where it played 160. | Only in a build with a sanitizer | **No.** The load is lighter in every build. The checks of room are the same. Three other tests still play 300 or more with no refusal. | Use the bursts only with a sanitizer. |
| `StoredSamples` excuses a gap over a pack if another writer listed it earlier as `link_gap`. | Yes, for a second pass | **No.** A twin's name has a random mark, so a writer's own twin passes for another writer. `GapChecker` must still excuse the gap. | In `not_missed_before`, skip a manifest whose bytes were sent earlier under another name. |
| `Faults::lose_disk` restarts a running node that was rolled back to segments without a stamp. | Yes. Such a node asks for a restart. | **No.** The restart comes even if the node asks for nothing. It would hide a node that is stuck in silence. | Restart the node only if its alarm asks for that. |
| `Loss` tells `GapChecker` of pages that went with two disks. | Yes. The same loss was excused where one page was destroyed. | Yes for random seeds. **Not quite** in the fixtures of `salvage_test.cpp` and `bookmark_test.cpp`. They date the loss from their set-up. | Call `allow_lost_disks()` just before the disks are lost. |
| `test_up_succeeds_without_the_disk_of_a_retired_node` waits for the alarm about the mount. | Yes. It took any alarm. That this caused its one failure is not shown. | Yes. No limit or assertion changed. But it now leaves out the order that probably failed. | Add a case that retires the node before it has noticed the mount. |
| The echo test leaves out `NoSeat`. | Yes. The world takes that kind itself. | Yes. `test_crowds_of_clients.py` covers the kind. | None |
| `test_a_takeover_while_the_hosts_go_down_keeps_the_clean_end` allows `complete: false` if no pack is left. | Yes. It could demand a complete record whose only pack it had wiped. | Yes. The run number and all other fields must still match. | None |
| `GapChecker` gives a new leader 0.1 s to order dumps. | Yes. Orders may go out after its first page. | It excuses up to 0.1 s more. That is only for a dump, after both a takeover and a loss of memory. | None |
| `Loss` waits 150 ms longer for each further search of retries. | Yes. A shrunk limit needs more searches. | Yes. With the real limit it is still 60 s. | None |
| `DumpRig::check` lets a gap of one sample lie over a stored one, if the first link lags. | Yes. That gap marks a second pass. | Yes. The one old test with a lag still demands no gaps. The new callers demand exactly one. | None |
| `Copies` looks for a blob by its name too. | Yes. A twin passed for a copy. | Stricter | None |
| The expected failures of bugs 1083, 1241, 1242 and 1263 are ordinary tests. | Their bugs are fixed, wholly or in part. | Stricter. What is left of 1083 and 1263 has new expected failures. | None |
| The mutation "a new writer does not wait for its own disk's manifests" has another catcher. | Its author says that a fix masks the old one. | Yes, if it is caught. The fault is the same, and the old test stays. | None |
| Two mutations follow changed lines. | The lines are gone. | Yes. No mutation was removed. | None |
| `schemas.5` has a new message and a new field. | Version 5 is not released. | Yes. No released golden file changed. | None |
| `SmallLimits`, `FileServer`, `await_mostly_freed`, the test of `Colleagues` and that of readers of a lost end were tidied or extended. | No | Yes | None |
| New: `test_a_follower_passes_no_sound_run_for_an_outage_that_outlasts_its_patience` | It is new. | **It depends on timing.** A pause of 5 s must outlast a patience of 4 s, and nothing checks that it did. It also accepts no records with no error. | Accept `[]` only with a `PluckError`. End the pause on a sign that the first try has failed. |
| New: `test_the_cluster_starts_while_the_first_folder_hangs` | It is new. | It ignores the exit status of `up`. | Assert the status. |
| New: the expected failures of bugs 958 and 1208 that wait 2 to 10 s | They are new. | On a slow machine they would also fail as expected after a fix. | Give them the usual patience once the bugs are fixed. |

Four of these edits were then made: the old ending of the first test is back as a case that may fail, the bursts are only for builds with a sanitizer, the follower's test takes no records only with an error, and the status of `up` is asserted. Nobody audited them, nor a later change to `test_the_pages_of_version_1_get_a_third_copy`: it now restarts the trigger nodes too, since they remember what the monitor has said of the wiped samples.
The three edits to the simulator's checkers, the further case of the retired node and the sign that ends the follower's pause were not made, for lack of time.
