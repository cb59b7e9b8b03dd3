# Release deletes samples that a node in service brought between two absences

Status: fixed

**Found by** a model that wrote none of the code, reading the fix of bug 291.

**How it showed.** A storage node in service was off when the last look of `release --accept-losses` began. It came, said that
it lacked a pack, was restarted with the pack mended, handed it over, and was off again when the look ended. The run had verified,
and the release exited with 0.

**Cause.** As in bugs 218 and 291, `signs_of_returns` (`export/release.cpp`) compares the two ends of a look, and took silence at
both for no change. The fix of bug 291 counts only what retired nodes hand over.

**Fix.** Silence is no evidence: a look counts only if every node in service answers, with its disk, at both ends. Data can then
come back only by a start, a find or a retired node's handing over, and each leaves a mark that lasts. Copies that lack nothing
need no such look. It left two gaps, which are bug [307](307-release-misses-what-returns-after-its-last-look.md).

**Test.** The last test of `test_release_keeps_samples_that_return_during_its_check.py`.

**Cost.** Reasoned: a run with losses is not released while a node in service is away, until that is started or retired.
