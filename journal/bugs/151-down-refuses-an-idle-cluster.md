# `down` refuses an idle cluster if its folder is deleted and the file edited

Status: open

**Found by** a model that wrote none of the code, testing the fixes of `down`.

**How it showed.** With the run stopped, `cluster.dir` deleted and `modules` or `readouts` edited, `down` exited 1: "the
claims of readout-0 cannot be read with this configuration ... those samples stay". There were none. 2fe2898 ends it.

**Cause.** `check_unclaimed` (`launch/stored_claims.cpp`) finds the Keep by the configuration's layout, and the copy of
the configuration in force went with the folder.

**Fix.** Not tried yet. Suggested: say in the manual and the message to undo the edit or give `--force`, or put the
Keep's place at the start of the hold file.

**Test.** Expected to fail: `test_down_ends_an_idle_cluster_whose_folder_is_gone.py`.
