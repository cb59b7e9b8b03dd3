# With very short volumes, a dead host is not written off for room

Status: open

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it shows.** With `volume_s = 2`, 30 triggers waited for a dead host, and the log that they kept filled disks of 24 MB. All decisions were then `busy` until the host's modules were excluded. Nothing saved was lost, and the default `volume_s` is not affected.

**Cause.** A write-off needs 5 s in which the archive has nothing left to free. Even an empty volume is cut for its age, and each one begins those 5 s again.

**Not tried.** Merely not to begin them again would write a host off just after a full volume was freed, before its room shows, and so give up samples in vain. `WriteOffs` would have to remember which of the volumes being freed were empty, which the log no longer lists.

**Test.** `AbsentReadouts.AreWrittenOffThoughVolumesAreShort` is expected to fail.
