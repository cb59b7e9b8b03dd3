# A returned disk is to be emptied with the only copies

Status: fixed

**Found by** a model that wrote none of the code, which tested the operator's tools.

**How it showed.** Two disks were lost, and the log was salvaged. One came back, and all records could be read again. `status` showed no single copies, and the alarm said to restart that node on an empty folder.
Doing so cost 49 of 200 records.

**Cause.** The folder's stamp lay beyond the salvaged end, so it was refused. A refused folder served reads, but did no repair, and reported zero single copies. The other nodes did not know of its packs.

**Fix.** The node of a refused folder offers the cluster each blob that belongs to the present history: packs of its runs that are neither skipped nor freed, and pages before the parting. It counts them as single copies
until a node in service has shown or taken each, and the alarm says to leave it running. Before a leader has spoken, or while a file cannot be read, it gives no count, and advises keeping the files.

I considered taking the folder back into service once its end had been given up. Then repair would have spread the pages and runs that were given up, and releases would have deleted from a folder that a salvage promises to leave alone.

**Test.** `test_a_disk_that_returns_passes_on_its_copies_before_it_is_to_be_emptied` and `Identity.AFolderThatWasGivenUpPassesOnWhatThePresentHistoryNeeds`.

**Cost.** Orders and stamps name the skipped runs. A refused node reads those blobs once after each start, and its partners read theirs. Of the run in which the histories parted it passes on all packs, since only the log
could tell them apart. They are freed with that run.
