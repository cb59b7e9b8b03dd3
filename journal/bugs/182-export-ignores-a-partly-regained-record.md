# A repeated export ignores samples that are back, if their record still lacks others

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two packs of one record were lost, and the run was exported. One came back. The repeat left the file as it was,
with 84,514 samples where a new export had 117,282, and said again that no storage node has a copy. With both packs back the file
was written again. `release --accept-losses` refuses such a folder, so nothing is deleted.

**Cause.** `has_regained` (`export/file_tasks.cpp:145`) compares only which records have losses, and not which samples.

**Fix.** A file with damaged records is also compared with all that the cluster has, and written again if it lacks any of that. If
the cluster has meanwhile lost other samples of the same record, those stay in the old file, which is kept as `.replaced-N`.

**Test.** `test_a_partly_regained_record_is_exported_again.py`.

**Cost.** Reasoned: a repeat reads each file with damaged records, and its stored samples, once more.
