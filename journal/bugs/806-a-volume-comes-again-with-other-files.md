# A volume that has left both folders can come again with other files

Status: fixed

**Found by** a model that wrote none of the code, testing what the cluster reports.

**How it showed.** A mover took a volume from both folders as soon as it had its name. The archiver was killed at that moment. The volume then came again, with the same name and other files. Both are whole.

**Cause.** The name is given before the log knows of the volume, and each attempt draws new names for its files.

**Options.**

| Option | Verdict |
|---|---|
| Report the volume unseen, by a receipt or by a state in the log | A draft that somebody has deleted looks the same as one that was renamed and moved. It would free data that nobody has. |
| Keep hard links until the log knows | Removing them changes the times of files that a mover may be reading, for every volume. |
| Store which blob went into which file, and write that again | About 48 bytes for each pack, through one host, for every volume. |
| Make the files depend on the log alone | **Chosen.** It needs no state, and trusts no absence. |

**Fix.** Packs are dealt into shares as if every archiver were at work, and only then does the share of one that is not go to another. An archiver names each file by a digest of its entries, and sorts the manifest's list. The index no longer has the time of its writing.
A name from the share's list of packs was the first plan. But two writers of one share may differ by a lost pack, and the one that wakes late could then have "mended" the other's file with its shorter one.
Since namesakes of two histories can now have a file of packs in common, the files of pages must also match before a manifest is replaced.

**Cost.** The share of a host that is out goes to one other host, which fetches it. Its packs used to go each to the holder of the second copy. That was not timed.

**What remains.** The files differ if their contents must: when a pack was lost or came back between the attempts, when hosts were added, or when the run before was archived meanwhile and took idle pages from a first volume. A share that release 972fa891 writes has a random name.

**Tests.** `test_a_volume_that_has_gone_to_tape_does_not_come_again_with_other_files`, which was expected to fail and now compares the whole manifests, and `PackDeal.TheSharesAreTheSameWhoeverIsFitAndThoseOfOthersAreSpread`.
