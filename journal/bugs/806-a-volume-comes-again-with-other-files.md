# A volume that has left both folders can come again with other files

Status: open

**Found by** a model that wrote none of the code, testing what the cluster reports.

**How it showed.** A mover took a volume from both folders as soon as it had its name. The archiver was killed at that moment. The volume then came again, with the same name and other files. Both are whole.

**Cause.** The name is given before the log knows of the volume, and each attempt draws new names for its files.

**What was considered.** Nothing was built. A receipt beside the volume would let the next attempt report it unseen, but a draft that somebody has deleted looks the same as one that was renamed and moved.
The same files cannot be written again, since the shares depend on which hosts answer. What is left is to log the verified drafts first and rename them after, which adds a state to each volume's life in the log.

**Test.** `test_a_volume_that_has_gone_to_tape_does_not_come_again_with_other_files` is expected to fail.
