# After a reboot, a second dump hides what a host had written of the first

Status: fixed

**Found by** a model that wrote none of the code. 7 s that were on disk were listed as `overwritten`.

**Cause.** A share counted as new, with no manifests to search for, if the window of any one link began after the rings did.

**Fix.** The earliest sample of the whole share counts.

**Test.** `Dump.KeepsWhatWasSyncedAlthoughAnotherLinksWindowBeginsAfterThePowerCut`.
