# Full runs of CI

One row for each full `.ci/run`, whether it passed or not. Runs of single stages do not count. [The structure of the tests](the-structure-of-the-tests.md) says what was done about the failures.

| Commit | Caches | Minutes | Failures | Cause |
|---|---|---|---|---|
| 2caa70ae | | 35 | 2 of 1,672 cluster tests; the later stages were not reached | Not traced at the time |
| 972fa891 | Warm | 34 | None | |

Before this count began, CI had refused four of the last five submissions.
