# After 16 starts, a move to new disks copies another history's run

Status: fixed

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** Run 2 was archived, a backup was restored on a new host, and run 2 was taken and archived again. After 18 more starts, `pluck archive --run 2 OLD NEW` copied the run that had been given up, and exited with 0.
The copy verified, and the real run went with the old disks. A trial copy of the cluster that shared the folders did the same.

**Cause.** A page lists 16 eras. Once the list was full, `may_include` took every position of the same cluster before the oldest listed era for this history's, and the plan took the first volume that passed.

**Fix.** `may_include` is gone. A volume counts only if the lineage names its era and reaches its last page. The leader sends the whole lineage with the head, and `EraSearch` finds the eras that the leader lacks.
[The design](../whole-lineages.md) has the options.

The same mistake stood in `place_in_history`: a volume of release 0.1.0, which names no cluster, passed for any run older than 16 eras. Now it passes only for a run from before the first era that is known.
`StorageOrders::means` also goes by the run's number after 16 eras. That is left: a folder is admitted only to its own history, so other packs of that number in it were given up.

**Test.** `test_a_run_that_was_given_up_is_never_read_or_moved_in_place_of_its_namesake`. Without the fix, the move exits with 0.

**Cost.** A head grows by about 17 bytes for each cold start of the cluster's life. No stored format changes.
