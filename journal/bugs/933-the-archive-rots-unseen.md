# Archived records rot with no alarm

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A bit of a pack flipped in one archive folder. Nothing told of it after a restart and 60 s. Then the other copy was damaged too, and the record was lost.

**Likely cause,** by reading. Nothing reads a volume again once it is archived and freed.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_rot_in_one_archive_folder_is_mended_or_told` is expected to fail. It waits only 8 s after a start, so a slower scrub must be hastened there.
