# Files that were copied back stayed lost, and so did the alarm

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** Old segments were copied into a running node's folder. 73 of 200 records stayed `lost` until a restart. With the files renamed into place the records were whole, but `data_lost` never ended.

**Cause.** The inspector fixed a file's size at first sight, and noticed only files that shrink. The monitor audited again only after a restart, damage, a retirement or a release.

**Fix.** A file that this process is not writing is loaded again when it grows. One that turns up after the start gets no footer, which the rest of the copy would overwrite. An audit that finds a loss is repeated after 10 s.

**Test.** `test_false_losses.py`: `test_files_that_are_copied_back_slowly_are_read_to_their_end` and `test_the_alarm_of_lost_data_ends_when_the_files_are_back`.

**Cost.** Reasoned: while data is lost, the monitor keeps reading the log at its paced 16 MiB/s. The places of a late file without a footer stay in memory until the next start.
