# `down` refuses an idle cluster if its folder is deleted and the file edited

Status: fixed

**Found by** a model that wrote none of the code, testing the fixes of `down`.

**How it showed.** With the run stopped, `cluster.dir` deleted and `modules` or `readouts` edited, `down` exited 1: "the
claims of readout-0 cannot be read with this configuration ... those samples stay". There were none. 2fe2898 ends it.

**Cause.** `check_unclaimed` (`launch/stored_claims.cpp`) finds the Keep by the configuration's layout, and the copy of
the configuration in force went with the folder.

**Fix.** The file of claims now says where its Keep lies, in two words at a fixed place. Files of the earlier releases still need their configuration.

**Test.** `test_down_ends_an_idle_cluster_whose_folder_is_gone.py`.

**Cost.** None: the words take room that was padding.
