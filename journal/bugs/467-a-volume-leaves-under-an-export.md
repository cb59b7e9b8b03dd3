# An export stops when a volume leaves both folders under it

Status: open

**Found by** a model that wrote none of the code, trying the continuous archive as a crew would.

**How it showed.** `export --follow` was paused for 16 s, and volumes that it had not exported were moved out of both folders. It stopped with "is listed with 240 records, but the run has 224 for it", and exited with 1. With the volumes back, the same command gave all 451 records. It should give the rest, and name the volumes.

**Cause.** By reading: the export counts a file's records in one process, and writes them in another. `write_draft` in `export/file_tasks.cpp` fails if the two differ, even where a loss in between explains it. Only `mend` counts again.

**What is left.** Count again in the worker when the numbers differ, and look the run up anew before wording the losses. There is no test yet.
