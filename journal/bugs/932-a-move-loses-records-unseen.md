# What is saved during a move of the cluster's folder goes unseen

Status: fixed

**Found by** a model that wrote none of the code, checking the suspected limits.

**How it showed.** A running cluster's folder was copied, and deleted 2 s later. After a start in the new place the records of those 2 s were gone. There was no alarm, and `verify` passed. This is what [391](391-a-folder-that-moves-to-another-filesystem.md) left.

**Cause.** The nodes save on until the deletion. They knew how far the log had got, but left no word of it outside the folder.

**Fix.** A storage node that finds both its folder and its bookmark gone writes its page note once more, under `/var/tmp`, named by its era. A node that starts takes that as a note of its bookmark.
So the copy is a folder that has lost its newest pages, and the start waits for a salvage, which also keeps the lost numbers from being used again.

Other places were weighed. The configuration file's folder often moves too, and the package's service can write neither there nor above its `cluster.dir`. Shared memory does not outlive a reboot.
To refuse every copy of a folder without a clean end would also refuse each move after a power cut.

**What stays.** The records are gone: the operator has deleted every copy, and a node cannot see that its files are being copied. Nothing tells if the copy is started on another machine,
or if the nodes die before they look at the disk again, which they do four times a second. That start cannot be told from the restore of a backup.

**Cost.** A small file for each such node, which nothing deletes.

**Test.** `test_a_saved_record_reads_or_its_loss_is_told.py::test_the_folder_of_a_running_cluster_is_copied_and_then_deleted`.
