# Sixth audit of changed tests

A model that wrote none of the changes read those from e7c6b48e to d468d47f.

| Change | Was the old one wrong? | Is the new one as strict? | Smallest mend |
|---|---|---|---|
| `real_etcd_test.cpp`, `TwoNodesGoOnOnlyOnceTheThirdIsRetired` | Yes. It judged whichever node had answered last. | Stricter on who: both nodes must give the advice. **Weaker on when:** it was due after about 2 s, and now after about 32 s. | Give `wait_for` a limit: `wait_for(..., 3s)`. |
| `test_export.py`, `test_an_export_equals_the_stored_run` | Yes, on slow builds: the oldest window could leave the buffer while the client started. | Same assertions. **Timing changed:** times are stamped later, and lines come by a pipe, not a file. On a slow build the window "before the links started" is now likelier to fall after their start. Nothing would notice, since the "gaps" record alone satisfies "not all complete". The old test had that hole too. | Start the client before the run, to win the time back. To close the hole, assert that this record is incomplete whenever its window ends before `running` was called. |
| `harness/heavy.py`, `play` | Yes, on slow builds, for the same reason. | Same count, sizes and spacing. **Timing changed** for every caller: the first windows used to be overdue by the client's start-up, and went as a small burst. Now all are paced. That burst was an accident, and its size depended on the machine. | None needed. `t = now() - 100 * MS` would give a fixed burst. |
| `test_dump_faults.py`, `...after_a_stall_of_all_storage` | Yes, on slow builds: a buffer of 1 s could pass while commands started. | Yes, and a little stricter. **Timing changed:** the stall begins sooner after the dump is accepted, and ends at the same point. | None. |
| `.ci/run`, fewer sanitized clusters at once | Yes: they starved each other, and the tests judge times. | Same tests and limits. **The load is lighter,** half as many at once, so races that need busy cores are less likely to show there. Bug 1441 was found under a sanitizer on a busy machine. | None for the gate. Run it overloaded now and then, outside the gate. |
| `.ci/run`, `CI=true` | Yes: a run by hand differed from CI. | Yes. No test or script reads it. | None. |
| `src/cli/CMakeLists.txt`, `-no-pie` with sanitizers | No, only slow. | Yes. The same checks run, and the release build is untouched. | None. |
| `pytest.ini`, `timeout = 900` | Yes: a hang had no end. | Stricter. | None. |
| `harness/archives.py`, `contents` as digests | Its verdict was right, but reporting a failure could hang. | Yes: the same names, and SHA-256 of the whole file. | None. |
| `alarms_test.cpp`, `AStartIsExcusedUntilItIsOverOrARunSuffers` | No. | Stricter: two checks more. The new value does not affect the check after them. | None. |
| `limping_test.cpp`, `SoIsAHostWithWholeModules` | No. | The same; its settings moved into a function. | None. |

The etcd test then got the limit of 3 s, so its advice is due after about 5 s, where it was due after 2. The export test was left as it is.
Another such model read the tests that changed with the fixes of 1450 to 1462, and two more read the later changes. All found them as strict as before.
Its "a quarter as many" clusters is corrected above: there are 8, where there were 16.
