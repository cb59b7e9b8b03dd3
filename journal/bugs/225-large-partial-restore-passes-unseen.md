# In a large cluster a restore that misses a folder passes unseen

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** Three control hosts and 14 data hosts had a storage node each. After `down` all data hosts were restored
from before a release. A leader started with no `log_end_unknown`, and the later history's release deleted every restored
pack. The same happened with 22 of 23 folders restored, where only one control host was missed. With 7 or 15 nodes the start
waits.

**Cause.** `doubt_about_restore` (`trigger/standby/end_verdict.cpp:144`) counts a folder as old only if it has a page and
lacks one that its node acknowledged. Only the control hosts and eight others ever take pages, so at most 11 count, and they
are weighed against all nodes in service (`:149`). In the `full` profile that is never half.

**Fix.** A bookmark also names the last stamp that its node has synced. A folder with an earlier stamp has gone back, whether or not it has pages.
Comparing the stamp with the bookmark's `committed` was rejected: the two are written side by side, so a power cut could make half of all folders look old.

**Test.** `test_restores.py`.

**Cost.** A field in the bookmark, in version 3.
