# A dump waits for a dead storage node, and loses what arrives meanwhile

Status: fixed

**Found by** a model that wrote none of the code, on real processes. No release has it.

**How it showed.** A readout host's storage node had been dead for a while. A dump that reached further back than the buffer was accepted, and that host wrote nothing
until the node returned. All beyond its ring and hold was `overwritten`, while ordinary triggers were complete.

**Cause.** A writer whose rings lacked the window's beginning could not tell whether an earlier process had written it. So it searched for manifests, waited for its own disk, and
began only then.

**Fix.** A writer now begins at once with what the rings have. Only the older samples wait for the search, and the manifests that it finds are joined to the new ones. A node
that has heard every order since before the window needs no search.

The same trial showed that a disk which was lost in mid-dump cost samples that the rings still had. Those blobs are now made and stored again.

**Tests.** `ReachesBeyondTheRingBesideADeadStorageNode`, `GoesOnAfterAPowerCutBeforeItsDiskIsBack` and `StoresAgainWhatALostDiskHadWhileTheRingsHaveIt`.
