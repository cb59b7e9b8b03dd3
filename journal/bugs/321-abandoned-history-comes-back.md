# A refused folder brings an abandoned history back when the other folders are empty

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Two folders were restored from a backup in which storage-2 was retired. storage-2 kept its later folder, which was refused. Two runs later came `down`, both folders in service were emptied, and `up` started a leader on the abandoned history, with no `log_end_unknown`. `list` gave the abandoned run's records, and a run number was used again. It showed 3 times of 3.

**Cause.** `is_outdated` (`trigger/standby/bookmarks.cpp`) dropped a bookmark of another history if any one bookmark fitted the newest page. That holds both ways, so the stale bookmark of storage-2 outdated the two true ones.

**Fix.** A bookmark outdates none that lists its node as retired. Nor does it outdate any if more nodes that it has in service contradict it than there are bookmarks that fit. That covers a node that was reinstated with its refused folder. Nodes that it has retired do not count, so any number of them can come back with old bookmarks.

**Test.** `test_restores.py`. The simulator was not taught this fault.

**Cost.** By reasoning, two histories that have each retired all of the other's nodes now raise `log_end_unknown` when both sets answer. Beginning anew beside such a refused folder needs that folder emptied too.
