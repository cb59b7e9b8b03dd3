# After 16 starts, a folder of an abandoned history was admitted

Status: fixed

**Found by** a model that wrote none of the code, trying the project's known weak points.

**How it showed.** Such a folder was put back after 17 starts. There was no alarm, and its unexported run 2 was deleted, since
this history had released a run 2 of its own.

**Cause.** The log lists 16 eras, and any folder from before them was taken on trust.

**Fix.** A node refuses such a folder. A cold start looks its stamp up in the log, and if the log went through it, lists it as
adopted, so an honest old disk has a way back. Listing every era would cost 17 bytes for each in every page. The first attempt was
as strict with every stamp file in a folder, and refused good folders: after many short eras, old stamps that were never cleared
away are still there. Now one stamp must be within the history, and none outside it.

**Test.** `test_a_folder_that_has_missed_all_listed_eras_is_admitted_only_if_the_log_went_through_it` in
`tests/cluster/test_restores.py`. The unit test that expected any old folder to catch up now expects that only once it is
adopted.

**Cost.** A folder that has missed 16 starts needs a `down` and `up` before it is used again. Until then it serves reads.
