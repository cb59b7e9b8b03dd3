# A changed `cluster.dir` left every folder behind

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** After `down` and an edit of `dir`, `check` and `up` succeeded, no record was listed, and the next run was run
1.

**Cause.** The check for stranded data looked for the earlier configuration only in the new folder.

**Fix.** It also follows the hidden link beside the file to the old folder. The refusal names the ways on: change it back, move
the folder, or delete the link. A file in a folder that Pluck cannot write has no link, so there the change still goes unseen.

**Test.** `test_a_changed_cluster_dir_is_refused_until_the_data_has_moved_or_the_link_is_deleted` in
`tests/cluster/test_left_behind.py`.

**Cost.** None.
