# An abandoned history comes back if it had retired the node whose true bookmark is left

Status: fixed

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** As [336](336-abandoned-history-wins-a-tie-of-bookmarks.md), but the abandoned history had retired the node that kept its bookmark. A leader started on that history, in 3 runs of 3. It takes a restore and two lost disks.

**Cause.** A bookmark's objection did not count if the witness listed its node as retired, so the stale witness won by one to none.

**Fix.** It counts unless every node in service bears the newest page out, as that of an added node does.

**Test.** The last case of `test_restores.py`.

**Cost.** Reasoned: if a bookmark is lost while retired nodes with bookmarks of another history run, a start may need an operator.
