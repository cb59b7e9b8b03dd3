# A read error makes `pluck archive` delete sound files

Status: fixed

**Found by** models that wrote none of the code, which tested the archive on a file server that fails for a moment, and its guards.

**How it showed.** While a run was copied to a new folder, the old one answered `EIO`. The command deleted the only file of packs of a volume that listed a loss. In other volumes it deleted the index, after which the
run could never be copied again. One flipped bit in a manifest cost the index too.

**Cause.** Three steps each went on because nothing objected.

1. `EIO`, `EBADMSG` and `EUCLEAN` counted as a loss, so that a bad block would be mended. An unreadable manifest thus made a volume unfinished, and an unreadable file made its packs lost.
2. Going on with an unfinished volume began by deleting its index.
3. Any file that the new manifest did not list was deleted as a leftover.

**Fix.** Only a file that is missing, short or fails its checksum is lost. Mending no longer needs that word: a listed file that fails its check for any reason is written again, byte for byte, which cannot do harm.
An unreadable manifest is replaced only by one that lists no loss. The index is replaced by renaming its successor over it. Unlisted files are deleted only beside manifests that lack nothing.
A folder that cannot be listed is no longer empty, and a mark that cannot be read is no longer missing.

I first meant to add a third kind of error for unreadable files. It proved needless once mending did not ask why a check had failed.

**Test.** `tests/cluster/test_unreadable_archives.py`.

**Cost.** Through the cluster, a blob that no folder can read now fails the read with the system's error, where its samples were listed as `lost`. A volume that lists a loss may keep the files of a killed attempt.
The fix also caused [bug 832](832-unreadable-manifest-stops-mending.md), and [bug 848](848-a-bad-block-hides-a-whole-run.md): I had thought that with only one folder a bad block would fail just its own records, but it hid the whole run.
