# A restore that missed a folder was deleted again, if a node had been retired since

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Run 1 was backed up and released, and storage-2 was retired. The backup was restored to storage-0 and storage-2. The cluster started by itself, and deleted the run from storage-0.

**Cause.** Two old folders show a restore, and one counts as a damaged disk. Folders that the later history had retired were not counted, and their nodes were not even started.

**Fix.** They count. Before a start brings an old folder up to date, it waits up to 10 s for the retired nodes, which makes their hosts start them.
Having `up` look at a retired node's stamp was not built, since that disk may hang.

**Test.** `test_a_restored_folder_counts_although_the_later_history_has_retired_its_node`.

**Cost.** A start with an old folder takes 10 s longer if a retired node is gone. If that node fails to start, `up` may say so and exit with 1, and the cluster then starts all the same.
