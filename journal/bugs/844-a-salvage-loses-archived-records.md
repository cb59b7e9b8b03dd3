# After a salvage, archived records are called lost

Status: fixed

**Found by** a model that wrote none of the code, which tried the known limits.

**How it showed.** One storage node died, the run was archived, and the other two disks were lost. After the salvage, records that both folders had whole were called lost for good. The archivers wrote a second volume that said so.

**Cause.** The salvage gave up the pages that called the volume archived. Everybody looked in the folders only for volumes that the log knew.

**Options.** The salvage could take such a volume into the log again. But the volume holds pages and records that were given up, so it is another history's. Its packs could be copied back to the storage nodes,
but until then they would be called lost.

**Fix.** A blob has the same name and checksum in every history. So in a log that has been salvaged, a blob that no storage node has is sought in all of this cluster's volumes of the earlier runs that are not freed.
Readers, archivers and the monitor share that one step, and the volume is archived again, whole. A folder that hangs or cannot be read leaves it unknown.

My first version checked the blob's checksum and skipped the reader's own test. That test also decodes the pieces, and `get` failed.

**Left.** The leader [does not look there](846-a-retry-after-a-salvage-is-told-of-a-loss.md).

**Test.** `test_records_are_whole_although_the_log_has_forgotten_their_volume`.

**Cost.** The run's packs are in the archive twice, and reading such a folder by itself takes `--origin`. After a salvage, each blob that really is lost costs a look in the folders.

**The fix silenced an alarm at first.** A second model showed that after a salvage, one archive folder that cannot be read hid `data_lost`. The monitor now raises it for any pack that every storage node denies having, unless a folder shows that pack.
`test_a_folder_that_cannot_be_read_hides_no_loss` has that case. Lost pages were not tried.
