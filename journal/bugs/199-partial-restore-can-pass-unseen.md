# A restore that misses a folder can still pass without an alarm

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of salvage, restores and `up`.

**How it showed.** After `down`, two folders were restored from before a release. The cluster started with no alarm, and the later
history's release deleted the restored packs. With four nodes and no fault the start went on in 2 of 8 tries (with three, in 0 of
8). With three it does so every time if one of the two was down for the last 64 pages or so.

**Cause.** `doubt_about_restore` (`trigger/standby/end_verdict.cpp:132`) counts a folder as old only if `has_lost_pages`, which
needs the newest page's catalog to name the node as first or second holder of a later page. The catalog names only a few pages,
and the bookmarks have been dropped by then (`HeadSearch::review_bookmarks`).

**Fix.** A folder also counts as old if its own node's bookmark has acknowledged a later page, and the bookmarks are kept for that if some folder has reached them.

**Test.** `test_restores.py`.

**Cost.** None.
