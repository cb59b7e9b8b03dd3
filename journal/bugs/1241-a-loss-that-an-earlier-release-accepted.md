# What returns is deleted if an earlier release accepted its loss

Status: fixed

**Found by** a model that wrote none of the code, trying upgrades.

**How it showed.** Release 2f0afab freed a run with `--accept-losses`. After the upgrade a lost disk came back, and its packs were deleted: 105 of 150 records lost their only samples.

**Cause.** Version 4 of the log does not tell such a run from one that was archived whole, and the upgrade took it for one.

**Fix.** The first leader of version 5 counts every run that is released already as one with an accepted loss, and every archived page as given up. So what turns up of them is spared, as in
[810](810-a-disk-that-returns-after-its-loss-was-accepted.md) and [1043](1043-a-page-that-returns-after-its-loss-was-accepted.md). `pluck archive --accept-losses` frees it, once it has read back the volumes whose manifests list it.

| Option not taken | Why |
|---|---|
| Read all manifests at the upgrade | They may be on tape, and a released run has none. |
| Spare only packs | Without its page, a pack gives no record, and the command would then delete it. |
| A set of its own for those pages, which readers ignore | The command could not fetch them either. |

**Cost.** A disk that missed an ordinary release before the upgrade keeps that run, with an alarm, until the command is given. Archived pages that were still on a disk at the upgrade stay until then too, with no alarm.
A read of such a run on tape asks the storage nodes, so with one down it was refused after 30 s, and not within a second. Stray pages could have repeated [1245](1245-live-time-of-a-run-on-tape.md), whose rule now covers all freed pages.

**Test.** `test_a_pack_that_returns_is_kept_if_its_loss_was_accepted_before_the_upgrade`, the same for a page, and `Volumes.WhatVersion4ReleasedIsNotFreedByNumber`.
