# Full runs of CI

One row for each full `.ci/run`, whether it passed or not. Runs of single stages do not count. [The structure of the tests](the-structure-of-the-tests.md) says what was done about the failures.

| Commit | Caches | Minutes | Failures | Cause |
|---|---|---|---|---|
| 2caa70ae | | 35 | 2 of 1,672 cluster tests; the later stages were not reached | Not traced at the time |
| 972fa891 | Warm | 34 | None | |
| 496043ae | Cold, and beside six other builds and their tests | Stopped after 38, before the mutations | 2 seeds, 2 unit tests and 4 of 1,796 cluster tests | One seed was [a bug](bugs/1472-a-slow-porter-blames-its-clients.md) and one [the checker's](bugs/1466-a-freeze-prolongs-a-links-stall.md). The unit tests' stand-in called no record complete. Two tests deleted their folder twice, and the changelog's heading lacked its version. A board's packets probably left late, which was not shown. |
| 049bdfec | Warm, and partly beside other work | 37 | None | |
| 049bdfec | Warm | 34 | Both cases of one timed test | [Its median measured the machine](bugs/1530-a-median-that-measures-the-machine.md) |
| 7ce9435c | Partly warm | Stopped after 16, before the timed tests | 1 of 1,492 cluster tests | [It hoped for its premise](bugs/1531-a-test-hoped-for-a-pack-on-one-node.md) |
| 52bd6bca | Warm | 29 | The thread sanitizer's stage | A finder never joined a thread that had finished |
| 049bdfec | Partly warm | 43 | 1 of 1,457 cluster tests | [The slowest hosts were not named](bugs/1690-the-slowest-hosts-were-not-named.md) |
| 8b878308 | Partly warm | Stopped after 4, as the cluster tests began | None so far | [A reader found that some must fail](bugs/1860-a-shared-detector-was-slowed-for-two-of-its-tests.md) |
| 6135642d | Half of the sanitizers' builds cold | 42 | None | |

Before this count began, CI had refused four of the last five submissions.
