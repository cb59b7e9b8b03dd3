# A power cut could ask for a needless `salvage`

Status: fixed

**Found by** a model that read the project's own journal for known limits.

**How it showed.** By reading alone. `journal/the-end-of-the-log.md` notes two things. A page that a power cut tears on three nodes at
once makes the end of the log unknown, though nothing is lost. And a salvage may go on from a page that has one copy.

**Cause.** A page whose first copies are late is on its way to three nodes at once. Three damaged copies were taken as proof that two
had been synced.

**Fix.** Since the fix of bug 19 the bookmarks show whether any node acknowledged that page. If all show that none did, it was torn,
and the cluster starts. The other needless salvage that was known is bug 83.

The page with one copy is left as it is, since it is no worse off than the rest: after two lost disks of three, every page has one copy
until repair has run, and `pluck status` counts them. A copy before the salvage's first commit would make an empty folder look like a
witness, and a salvage that was interrupted would then go on without skipping any numbers. The simulator allows such a page only in a
salvage, and requires that it then gets its second copy.

**Test.** `tests/unit/trigger/end_verdict_test.cpp`.

**Cost.** None beyond that of bug 19.
