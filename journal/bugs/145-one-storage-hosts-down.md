# One storage host's `down` excuses old folders for a few seconds

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of cold starts, retirement and export.

**How it showed.** On machines with folders of their own, one storage host went `down` with the run stopped, and the others crashed
within a second. All folders came back old. A leader started with no alarm, and the saved records were gone. With empty folders
the cluster began anew. A crash 6 s after the `down` was found out.

**Cause.** One bookmark with `saw_down` and `follows_down` is enough if no other is further (`trigger/standby/bookmarks.cpp:77`),
and the others move only with the next stamp. The tests of bug 12 share one `cluster.dir`, where one host's `down` ends no copy
of the configuration, so they cannot show it.

**Fix.** Every node in service that answers must have been started after its own host's `down`. The first idea was to ask that only of
the bookmarks that are furthest. But the host that went down may have heard the last orders alone, and would then again speak for all.

**Test.** `tests/cluster/test_witnesses.py`.

**Cost.** Reasoned: if a storage host in service was dead during the `down`, a restore asks for `salvage`, and beginning anew needs
the bookmarks deleted. The manual has always said every host.
