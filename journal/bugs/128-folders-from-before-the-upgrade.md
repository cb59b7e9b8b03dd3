# After a crash, folders from before the upgrade replaced the log with no alarm

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A cluster was upgraded, took a run and crashed. Its folders came back as they were before the upgrade. A leader
started without an alarm, and the run was gone.

**Cause.** That of bug 13: a bookmark that did not admit the newest page was dropped as foreign.

**Fix.** The fix of bug 13 cured it, and nothing more was changed. Such a bookmark is now a reason for doubt.

**Test.** The first test of `tests/cluster/test_witnesses.py`.

**Cost.** None.
