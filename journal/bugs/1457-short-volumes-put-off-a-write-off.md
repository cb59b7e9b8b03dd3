# With very short volumes, a dead host is not written off for room

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it shows.** With `volume_s = 2`, 30 triggers waited for a dead host, and the log that they kept filled disks of 24 MB. All decisions were then `busy` until the host's modules were excluded. Nothing saved was lost, and the default `volume_s` is not affected.

**Cause.** A write-off needs 5 s in which the archive has nothing left to free. Even an empty volume is cut for its age, and each one begins those 5 s again.

The default was affected too, though later. As the disks fill, volumes are cut ever smaller, and each that is freed lets a few triggers in. 200 waiting triggers so cost 44 to 50 s of refusals.

**Fix.** The archive now only has to keep up: it must free each volume within 2.5 s. To ask for moments in which it has nothing to do passed in the simulator, and still gave 44 s of refusals on a busy machine, where the next volume was always closed by then. Refusals for room count as one shortage through pauses of that length. A volume that was full when the shortage began has long shown its room when the 5 s end, so no samples are given up in vain for it.

**Tests.** `AbsentReadouts.AreWrittenOffThoughVolumesAreShort` and `AreWrittenOffSoonAfterTheirLogBeginsToCostOtherTriggers`
