# Archived records rot with no alarm

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A bit of a pack flipped in one archive folder. Nothing told of it after a restart and 60 s. Then the other copy was damaged too, and the record was lost.

**Cause.** Nothing reads a volume again once it is archived and freed.

**Fix.** The archivers share out the cluster's volumes, and a worker of each reads them again after a start and then daily (`archiver/scrubber.h`). A damaged file is mended from both copies. Damage raises an alarm, mended or not. Missing files are told if the same ones are missing ten minutes later. They are never made again, since an operator may be moving the volume to tape.

A volume that has left a folder altogether is no fault: nothing tells a move from a deletion.

**Cost.** Each archiver reads for up to a tenth of the time. Nothing is stored, so each start begins a pass, in random order.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_rot_in_one_archive_folder_is_mended_or_told`, and `VolumeScrub.*`.
