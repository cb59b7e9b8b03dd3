# A disk that goes back beside a late stand-in hides the later runs

Status: fixed

**Found by** a model that wrote none of the code, trying the fix of [350](350-an-old-clean-end-outruns-a-stand-in.md).

**How it showed.** As 350, but the one host's folder and bookmarks went back to the first `down` instead of being lost. A leader started on the old log, and no alarm came when the stand-in booted, in 4 runs of 4.

**Cause.** Both nodes that the old log has in service show exact bookmarks of its end, and a retired node is not awaited.

**Fix.** Under [the new rule](../witnesses.md) there are no stand-ins, so the later pages are on the nodes that the old log has in service. Every host's note tells of them too, and one that answers late raises `other_history`.

**Test.** `test_last_two_nodes.py`.

**Cost.** As in [350](350-an-old-clean-end-outruns-a-stand-in.md).
