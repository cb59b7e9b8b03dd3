# `down --keep-run` takes the disks from under an accepted dump

Status: fixed

**Found by** a model that wrote none of the code, which tested the operator's tools.

**How it showed.** The run was paused, and every host was taken down as the manual says. The storage hosts went at once, and the dump lost its last seconds as `overwritten`.

**Cause.** A host waited for a dump only if it had rings of the dump's modules.

**Fix.** Every host waits for the first copy of every dump, as it does for all ordinary triggers. Letting hosts without storage go would not do: with the leader gone, the storage hosts would not know of the dump.

**Test.** `Dumps.KeepAHostFromGoingDownUntilTheyAreWritten`, which had asserted the old rule.

**Cost.** `down --keep-run` can wait up to 300 s on any host, and that host's modules are `busy` meanwhile.
