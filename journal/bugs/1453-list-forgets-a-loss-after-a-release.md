# `list` forgets a loss once the run is released, or a dump's volume is away

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [1382](1382-list-forgets-an-accepted-loss.md).

**How it shows.** `list` rightly calls a record incomplete whose samples are lost. After `release --accept-losses` it calls it complete again, with no warning. So it does for a dump whose loss `archive` accepted, once its volume is on tape.

**Cause.** `list` learns which records are damaged by opening their packs, or from the manifests that are in place. Only the exports, or the absent volume, still have that.

**Fix.** An archiver's report, `archive` and `release` name the damaged records, and a log of format 6 keeps them. See [the design](../later-losses.md).

**Tests.** `test_list_and_retries_tell_of_a_loss_that_a_release_has_accepted`, which was expected to fail, and the end of `test_a_dump_that_has_lost_a_pack_is_never_called_complete_again`.
