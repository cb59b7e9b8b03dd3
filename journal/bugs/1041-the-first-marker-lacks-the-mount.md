# A host without the mount marked the archive for all

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One of three hosts lacked a mount at the first start with `[archive]`. Nothing was ever archived, even after mounting it and a restart.

**Cause.** The leader logged the first marks that any archiver made, here on a bare mount point.

**Fix.** The leader shows those marks to the other archivers, and logs them once one sees them too. Otherwise the next host has its turn after 10 s. Choosing again later was not taken, since a disk that all hosts have lost looks the same.
An archiver also marks nothing once the log has marks for those paths, whoever tells it to.

**Test.** The scenario `AHostThatLacksTheMountAtTheFirstStartHoldsUpNoOther`.

**Cost.** The unused mark stays beneath that host's mount.
