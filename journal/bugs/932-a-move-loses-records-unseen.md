# What is saved during a move of the cluster's folder goes unseen

Status: open

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A running cluster's folder was copied, and deleted 2 s later. After a start in the new place the records of those 2 s were gone. There was no alarm, and `verify` passed. This is what [391](391-a-folder-that-moves-to-another-filesystem.md) left.

**Likely cause,** by reading. The nodes save on until the deletion. They know how far the log got, but leave no word of it outside the folder.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_the_folder_of_a_running_cluster_is_copied_and_then_deleted` is expected to fail.
