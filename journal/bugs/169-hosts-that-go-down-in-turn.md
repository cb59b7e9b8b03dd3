# After `down` on one host after another, two lost disks need a salvage

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `pluck down` ran on three servers one after another, and succeeded on each. The storage folders of the last two
were emptied. No leader started, and `log_end_unknown` asked for `salvage`, though the folder that was left had every record. With
`down` on all at once, or with the first two folders lost, the cluster went on. It is the same at 2fe2898, and is one form of row
114's needless salvage.

**Cause.** After the first host's clean end the other two still write pages, for the second `down` or a takeover, and those cannot
reach the first. Their bookmarks name these pages, so `went_on` (`trigger/standby/end_verdict.cpp:145`) voids the clean end.

**Fix.** Orders and bookmarks have the log's count of commands, and while the log is ending the nodes hear of every page. With all runs stopped only a
command changes anything. So the pages after a clean end are passed over if all hosts went down, every bookmark is exact, the furthest has the clean end's count, and no two
nodes acknowledged a page beyond it. The next era begins after those pages, so the lost disks are taken back if they turn up.

**Test.** `test_witnesses.py`.

**Cost.** A field in the orders and the bookmark, in version 3. A stamp and a bookmark for each page between `down` and the end.
