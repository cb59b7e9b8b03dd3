# After `down` on one host after another, two lost disks need a salvage

Status: open

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** `pluck down` ran on three servers one after another, and succeeded on each. The storage folders of the last two
were emptied. No leader started, and `log_end_unknown` asked for `salvage`, though the folder that was left had every record. With
`down` on all at once, or with the first two folders lost, the cluster went on. It is the same at 2fe2898, and is one form of row
114's needless salvage.

**Cause.** After the first host's clean end the other two still write pages, for the second `down` or a takeover, and those cannot
reach the first. Their bookmarks name these pages, so `went_on` (`trigger/standby/end_verdict.cpp:145`) voids the clean end.

**Fix.** Not tried yet. Suggested: have a bookmark say that nothing but marks and opening pages followed a clean end, or else say
in the manual that hosts must go down together.

**Test.** Expected to fail: `test_hosts_that_go_down_in_turn_leave_a_clean_end.py`.
