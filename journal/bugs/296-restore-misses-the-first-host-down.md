# A restore that misses the host that went down first passes for a whole one

Status: fixed

**Found by** a model that wrote none of the code, trying the last fixes.

**How it showed.** Hosts went down in turn, and all folders but the first host's were restored. The cluster said that every folder was restored, went on with
the later history, and deleted the restored packs.

**Cause.** Since the fix of bug 169 the bookmarks hear of the pages after the first `down`, so they lay beyond every folder.

**Fix.** If the furthest folder is as its own bookmark last knew it, the search asks first whether the others have gone back. Always asking that
first was rejected: the stamps in a whole backup may differ by a page.

**Test.** `test_restores.py`.

**Cost.** None.
