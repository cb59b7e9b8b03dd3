# `list` forgets a loss once the run is released, or a dump's volume is away

Status: open

**Found by** a model that wrote none of the code, trying to break the fix of [1382](1382-list-forgets-an-accepted-loss.md).

**How it shows.** `list` rightly calls a record incomplete whose samples are lost. After `release --accept-losses` it calls it complete again, with no warning. So it does for a dump whose loss `archive` accepted, once its volume is on tape.

**Cause.** `list` learns which records are damaged by opening their packs, or from the manifests that are in place. Only the exports, or the absent volume, still have that.

**Not tried.** The log knows which runs had a loss accepted, but not which records it cost. It also counts every run that 2f0afab freed as such a run, so a warning would often be false. A cure needs the damaged records in the log, which changes its format.

**Test.** `test_list_tells_of_a_loss_that_a_release_has_accepted` is expected to fail. The case of the absent volume has no test.
