# Fourth audit of changed tests

A model that wrote none of them read every change to an existing file of tests from 72a98597 to 783b2bd8. It ran some old cluster tests on the fixed program, and some new ones on the unfixed program.
It ran no unit test, scenario or mutation. It found no change that could hide the loss of a saved record.

## Weaker than before

| Test | Change | What was measured, or still guards the case |
|---|---|---|
| `test_an_outage_of_a_storage_node_takes_no_room_for_good` | The copies may take 90 s to go, where it was 10. | It fails without the fix. Whether the fix meets the old limit was not tried. |
| `test_decisions_with_many_hits_in_a_stall_do_not_jam_the_log` | One try, where there were three | It passed in one run of four without the fix. The old test passes with the fix. There is a new scenario too. |
| `test_the_folder_of_a_running_cluster_is_copied_and_then_deleted` | The kill waits for the nodes' notes, where it came within about a second. The rest is stricter. | The old test passes with the fix. |
| `test_lines_that_submit_refuses_are_counted` | No longer plays a file with only invalid lines, which was the case that was found | The old test passes with the fix. |
| The test of the log behind a run that stays, bug [958](bugs/958-released-runs-log-is-never-freed.md) | It failed with runs of equal size, and the archived ones were then given most of the pages. | No test keeps the case that failed. |
| `test_a_dump_keeps_its_room_while_it_waits_for_a_readout_node` | It watches the room for 3 s, where it was 20. | It still fails without the fix. |
| `test_a_large_volume_is_archived_under_a_file_size_limit_that_up_accepts` | `up` now refuses its limit, so it ends there. | It no longer archives under any limit. |
| The simulator's check of a dump's two copies | After a failed seed, one copy that was acknowledged and another that is on a disk count as two. | The first may since have been lost to a fault, which the checker allows for other blobs too. |

The fuzzer's only seed for files of blobs stayed in format 1, so none has the new heads. No weakness in this section was mended with the audit.

## As strict, or rightly changed

- `test_it_starts_again_and_again` requires 20 starts, where 10 were enough. But it passed without the fix of bug 311, so it does not guard that. `test_commands_are_logged_after_every_start_on_disks_without_inodes` does.
- The rewritten tests of bugs 112 and 980 fail without their fixes.
- A storage node may now delete a substitute, or one of two files with the same pack. Both excuses look for the other copies themselves.
- `ThePacksOfARunThatASalvageGaveUpStay` asserts the opposite of the expected failure that it replaces. The rule changed, towards keeping data, and a cluster test has the deletion.
- The test of bug 876 waits a second for the rings to fill, and then keeps the disks full to the end.
- The tests of bugs 281, 640, 963, 982, 983, 991, 1043, 1061, 1107, 1108 and 1110 ask as much as before or more. So do those of mending, mounts and golden volumes.
- No mutation was removed, and no released golden file changed.

## After the audit

These changes came later. Only their author has checked them.

- Two mutations are gone, since no test was found to catch them. One took out `RecordedTimes::add_passed` for interim records, whose times are probably also in the log's state since bug 1060. The other was new with bug 112, and let `Rescuer::around_next_windows` ignore what is claimed. So that rule has no test with teeth.
- Five mutations have other catchers, found by a search. The fixes of 112 and 1060 had made their old ones pass.
- The echo test of `SocketWorld` leaves out the new kind `NoSeat`, which the world handles itself.
- `test_up_succeeds_without_the_disk_of_a_retired_node` failed once on a very busy machine, and 137 repeats of it or of its first half passed. It took any alarm for the one about the mount, and now waits for that one. That this was the cause is only inferred.
- The old forms of the tests of 932, 1105 and 1106 are back.
- `Colleagues` now stops timing an answer once its own round is overdue, since a scenario with three slow machines moved the lead. The mutation of that fault now takes this out. No test catches the loss of the older guard, `is_timed`.

Later, all three rules got a test, and a mutation that it catches:

| Rule | Test | Why the old one had no teeth |
|---|---|---|
| The bound in `around_next_windows` | `LastResort.WhatIsKeptForMissedClaimsLeavesRoomForALaterClaim` | A ring's writer may also use the half of the hold that dumps leave free. Only a claim of every slot shows the loss. |
| `add_passed` | `TwoPasses.ANewLeaderKnowsOfAWaitingTriggerThoughTheClockWentBackBeforeTheReboot` | The log's state also has how far each node has come. The new test reads the recorded times in that state. |
| `is_timed` | `Colleagues.AnAnswerThatCameWhileTheNodeItselfWasHeldUpIsNoHoldUpOfThePath` | The newer guard covers an answer that is read before the next step, and this one an answer after it. |
