# A node that was retired and dropped still counted

Status: fixed

**Found by** a model that wrote none of the code, testing storage.

**How it showed.** With storage-3 retired and taken out of the file, `retire storage-2` was refused although two nodes would stay.

**Cause.** The log kept the number among the retired, and several places subtracted those from the smaller number of nodes.

**Fix.** Each new leader drops retired numbers that the configuration lacks. The verdict on the log's end, which reads an older
page, counts the nodes in service instead of subtracting.

**Test.** `test_a_node_that_was_retired_and_dropped_does_not_block_the_next_retirement` in `tests/cluster/test_left_behind.py`.

**Cost.** None.
