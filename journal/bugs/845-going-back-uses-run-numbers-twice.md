# Going back to the last release uses run numbers twice

Status: fixed

**Found by** a model that wrote none of the code, which tested the operator's tools. No release had it.

**How it showed.** After an upgrade, the backup was restored under 2f0afab. That started without a salvage, and gave out a run number again.

**Cause.** Notes and bookmarks were labelled version 5, although they had gained no field. 2f0afab takes one of a later version for none.

**Fix.** A small file is labelled version 4 for as long as its bytes are those of version 4. The test fails if a note and a bookmark both gain a field.

**Test.** `test_the_last_release_uses_no_run_number_twice_after_going_back_by_the_backup`.

**Cost.** Such files are encoded twice.
