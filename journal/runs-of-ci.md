# Full runs of CI

One row for each full `.ci/run`, whether it passed or not. Runs of single stages do not count. [The structure of the tests](the-structure-of-the-tests.md) says what was done about the failures.

| Commit | Caches | Minutes | Failures | Cause |
|---|---|---|---|---|
| 2caa70ae | | 35 | 2 of 1,672 cluster tests; the later stages were not reached | Not traced at the time |
| 972fa891 | Warm | 34 | None | |
| 496043ae | Cold, and beside six other builds and their tests | Stopped after 38, before the mutations | 2 seeds, 2 unit tests and 4 of 1,796 cluster tests | One seed was [a bug](bugs/1472-a-slow-porter-blames-its-clients.md) and one [the checker's](bugs/1466-a-freeze-prolongs-a-links-stall.md). The unit tests' stand-in called no record complete. Two tests deleted their folder twice, and the changelog's heading lacked its version. A board's packets probably left late, which was not shown. |

Before this count began, CI had refused four of the last five submissions.
