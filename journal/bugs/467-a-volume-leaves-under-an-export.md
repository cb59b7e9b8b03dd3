# An export stops when a volume leaves both folders under it

Status: fixed

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** `export --follow` was paused for 16 s, and volumes that it had not exported were moved out of both folders. It stopped with "is listed with 240 records, but the run has 224 for it", and exited with 1. With the volumes back, the same command gave all 451 records. It should give the rest, and name the volumes.

**Cause.** The export counts a file's records in one process, and writes them in another. `write_draft` in `export/file_tasks.cpp` failed if the two differed, even where a loss in between explained it. A volume that came back in between failed it too.

**Fix.** The worker writes the file again with the count that it found, provided that records lost now, or lost when they were counted, explain the difference. The file's own losses replace the manifest's in its range. The export looks at the log once more before it words them, so it also names a volume that was archived meanwhile.

**Test.** `test_exports_under_moving_volumes.py`.
