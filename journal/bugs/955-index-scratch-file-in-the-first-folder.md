# The index's scratch file is in the first folder

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** The first folder stored one write wrongly. `index.hdf5` then had an unreadable column in both folders, and `verify` passed. With a first folder that writes files only in order, as `rclone mount` does by default, nothing was archived.

**Likely cause.** HDF5 writes a scratch file in the first folder, with seeks. Both copies and their checksum are made from what that folder gives back.

**Fix.** The scratch file is in `TMPDIR`, and loses its name as soon as it is open. Memory was not chosen, since a whole run's index has no bound.

**Test.** `test_a_wrong_write_in_one_folder_leaves_the_other_a_sound_index` and `test_a_folder_that_writes_files_only_in_order_takes_a_volume`.

**Cost.** `TMPDIR` needs room for one index for each volume that is being written.
