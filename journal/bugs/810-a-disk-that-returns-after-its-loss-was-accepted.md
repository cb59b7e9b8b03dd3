# A disk that comes back after its loss was accepted is emptied of that run

Status: open

**Found by** a model that wrote none of the code, trying the documented limits. [307](307-release-misses-what-returns-after-its-last-look.md) had left it.

**How it showed.** Two disks were out, and a run was freed with `--accept-losses`. They were put back, and the nodes deleted the packs that only they had, with no word.

**Cause.** The order names only the run.

**What was considered.** Nothing was built.

| Option | Verdict |
|---|---|
| Go on sparing the lost packs by name | The set has 64 ranges, so after a real loss it covers most of the run, and accepting would free little. The packs of a lost page have no known names. |
| A node deletes only the files that it had when it heard of such a release, and keeps all that turn up later | This seems right. It needs the log to remember those runs and their lost pages, an alarm, and a way to archive and free again what is back, also for a run that is only in exports. |

**Test.** `test_a_pack_that_returns_after_its_loss_was_accepted_is_kept` is expected to fail.
