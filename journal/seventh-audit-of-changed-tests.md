# Seventh audit of changed tests

A model that wrote none of the changes read those from 972fa891 to 1213f1f2. The counts are from before the testers' fixes. The comparisons of helpers and mutations were repeated for those.

## Checked by a program

| Question | Method | Result |
|---|---|---|
| Did moving the helpers change a test? | Each function, class and constant of tests/cluster was compared as a syntax tree, with the names that it uses followed to their new homes | 2,218 are the same. The others are renamings, or are listed below. |
| Did a mutation go? | The tables were compared entry by entry | All 464 remain, with the same catchers. 18 quote other code, and each takes out the same rule. |
| Does a suite of CI leave a test out? | pytest's collections were compared | `clusters`, `timed` and `heavy` have 1,456, 307 and 33 tests, and together each of the 1,796 once. Of the earlier 1,753, 11 have new names. `smoke` and `heavy` lost none. |
| Did a C++ test go? | Their names were compared | Three did, and are listed below |

## Read

| Change | Was the old one wrong? | Is the new one as strict? | Mend |
|---|---|---|---|
| The wait in the tests of pages that return ([1465](bugs/1465-a-test-waits-for-a-file-that-rightly-stays.md)) | Yes. With the old wait, the new case failed here too. Of the files that it waited for, only that of the lost pages stayed. That the first failure had this cause remains an inference. | Stricter for packs and for pages with decisions, since it looks at every node. A race that left a run unfreed would still fail it. It no longer waits for a file whose sound pages have no such decision. | None |
| The planner's tests of long windows | No | **Weaker.** Eight forced the shared path, which a lone long window no longer takes. | Seven now run on both paths, and pass. The eighth is about lists that only the shared path makes. |
| `start_in_doubt` | Yes: one status could fall into a moment without etcd | **Weaker on when:** at once became 90 s | 15 s |
| `Gathering` | No, the design changed: a quick disk now syncs 500 times a second | The old bound holds on a disk of 3 ms, but **the first second had none** | It has one |
| `JobPace` | No, the design changed | The same assertions, for a host that is slow to fetch. A new test has the others. | None |
| `test_a_leader_whose_porter_is_halted_is_replaced` | Yes: there may now be several porters | The same limit and load. It halts the first, and no test on real processes halts a later one. | None |
| The checkers of `overwritten` and `readout_unreachable` | They excused bug 112 | Stricter: a trigger that heard `accepted` has no excuse but lost memory. In the simulator that loss now counts from the decision, and not from `accepted`, since a claim can be acknowledged first. | None |
| `saved` without `accepted` | The promise changed | Any record with gaps may lack `accepted`. The leader withholds it for only two reasons, but a checker cannot tell a library's retry. `CostNoOtherRecordWithGapsItsAcceptance` holds the rest. Only the simulator requires it of a dump. | None |
| The expected failures of bugs 112 and 1007 | No | **They ask for less.** They asked for a complete record or a refusal, and now for no `accepted` before an incomplete one. That is the written promise. The samples are still lost in those two cases. | None |
| `AnUnsavedTriggerNeverGetsSamples…` in `clock_steps_test.cpp` | It waited for an `accepted` that would now be untrue | Yes | None |
| The simulator's excuse for the new `busy` | New | None without a fault. With any trouble of a readout node or leader, it excuses a window of any age. | [A patch](a-bound-on-the-excuse-for-late-claims.patch) bounds the age. It passed the scenarios of late claims and a run of seeds that was cut short, and is left out until all of CI's seeds have run with it. |
| A freeze that prolongs a stall ([1466](bugs/1466-a-freeze-prolongs-a-links-stall.md)) | Yes. In seed 385 the link was silent for 2.5 s, and the freeze began before that ended. | It excuses only the rest of that freeze, but **for any reason,** where `not_arrived` would do | Left: move it to the excuses of `not_arrived` |
| The stand-in leader of `session_test.cpp` | Yes: it called every record incomplete by accident | Stricter, by a test of the other case | None |
| Two tests of the porters' batches take 600 random modules, and not all | No, the design changed: a batch no longer lists all modules | Yes. The numbers are the same, for a selector that still has a list, and a new test has the other. | None |
| `test_the_example_saves_only_candidates_with_a_pulse` | By its author's account: the example starved on a busy machine | The same assertions. **Its buffer went from 60 to 120 s after it failed,** and the example got its own session. It has no fault and judges no time. | None |
| `test_a_board_that_boots_ahead_is_not_believed_while…` is marked `timed` | Plausibly: its board is the test itself, and must send in time | The same limits and story, but **it was moved to a lighter load after it failed,** at a load average of 200. This audit did not see that failure, and nothing here shows that the board was late and not Pluck wrong. | Left: have the board report its own lateness, and run it overloaded |
| `test_package.py` uses the harness's folder | Yes: both deleted it | Yes | None |
| `OlderNodes`, deleted | Its code is gone | Versions before 5 are hung up on, which is tested. Their schemas stay pinned. | None |
| The tests of upgrades | No | Stricter. Those that need 2f0afab's bugs still run it, and the others run 972fa891. Held samples go both ways, and every stored archive is opened. | None |
| Clusters on disks in memory, 20 at once, and timed tests on their own cores | No | The same limits, but **the load is another.** Syncs are quick, so a race that needs a slow disk shows only in the simulator, and in tests that slow one. | None for the gate. Run on a real disk now and then. |

## Can CI hide a failure?

This is from reading.

- A stage runs without `set -e`, but each is one command or keeps its own status. A lane that is killed ends the run with an error.
- clang-tidy's passes are kept by its version, its settings, the compiler's options and the contents of all included files. A file that cannot be scanned is always checked.
- A caught mutation is kept by its entry, the mutated file, the mutator and the whole test program. Files that a test reads as it runs, such as the golden ones, are not in the key. And a test on real threads that catches only by luck is not asked again. Neither hides a failing test, and `mutate.py` without `--remember` tries all.
