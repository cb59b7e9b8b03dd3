# The old bookmarks of added storage nodes stop a start

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Three of five nodes were retired and dropped, and the cluster began anew with two. When the three were added again on empty folders, the start ended in `log_end_unknown`, 3 times of 3. Nothing was lost. It came with the fix of [321](321-abandoned-history-comes-back.md).

**Cause.** `trigger/standby/bookmarks.cpp` took nodes that the newest page does not have at all for nodes in service, so their old bookmarks outnumbered the true ones.

**Fix.** Such a node does not object if every node that the page has in service has a fitting bookmark. Otherwise it still does, since it may be of a true history that grew after the page's was abandoned.

**Test.** `test_a_cluster_that_began_anew_without_them_grows_again` in `test_a_dropped_nodes_number_can_be_used_again.py`. Its case with four nodes is a tie, which the fix of [336](336-abandoned-history-wins-a-tie-of-bookmarks.md) alone would refuse.

**Cost.** None.
