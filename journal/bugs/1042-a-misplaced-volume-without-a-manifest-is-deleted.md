# A misplaced volume without a manifest was deleted

Status: fixed

**Found by** a model that wrote none of the code, reading it.

**How it showed.** A volume was put under another's name without its manifest. `pluck archive` mended that folder from the other copy, and deleted the files that it had.

**Cause.** The files were asked whose they are only beside a damaged manifest.

**Fix.** They are asked beside a missing one too.

**Test.** `test_another_volumes_files_stay_although_they_have_no_manifest`.

**Cost.** None.
