# What returns is deleted if an earlier release accepted its loss

Status: open

**Found by** a model that wrote none of the code, trying upgrades.

**How it showed.** Release 2f0afab freed a run with `--accept-losses`. After the upgrade a lost disk came back, and its packs were deleted.

**Cause.** Version 4 of the log does not tell such a run from one that was archived whole.

**Fix.** Not tried. Only the manifests tell, and they may be on tape. Sparing all that version 4 freed would keep every old run on any old disk, with an alarm.

**Test.** `test_a_pack_that_returns_is_kept_if_its_loss_was_accepted_before_the_upgrade` is expected to fail.
