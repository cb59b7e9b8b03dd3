# Two hosts that go back to another history outvote the third

Status: open

**Found by** a model that wrote none of the code, testing storage and the operator's tools.

**How it showed.** After a crash, two of three storage hosts had their folders and bookmarks put back to an earlier cluster or an abandoned history. A leader started on that, with no `log_end_unknown`, in 5 of 367 mixtures of
folders and bookmarks. The third folder is refused with an alarm and stays as it is.

**Cause.** Two bookmarks that fit the folders outvote one that does not.

**Fix.** None. The disks are just as they would be had the cluster gone on with those two folders while the third host was away. Doubting both would make that start need an operator,
which the manual's restore and beginning anew promise that it does not.

**Test.** Expected to fail: `test_old_bookmarks_outvote_no_true_one.py`.

**Cost.** None.
