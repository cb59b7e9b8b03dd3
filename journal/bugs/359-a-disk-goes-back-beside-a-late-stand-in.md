# A disk that goes back beside a late stand-in hides the later runs

Status: open

**Found by** a model that wrote none of the code, trying the fix of [350](350-an-old-clean-end-outruns-a-stand-in.md).

**How it showed.** As 350, but the one host's folder and bookmarks went back to the first `down` instead of being lost. A leader started on the old log, and no alarm came when the stand-in booted, in 4 runs of 4.

**Cause.** Both nodes that the old log has in service show exact bookmarks of its end, and a retired node is not awaited.

**Fix.** None. What the start hears is just what it heard after that `down`, as in [231](231-disks-that-go-back-together.md). Only waiting for retired nodes would tell, and then `retire` could never replace a dead one.
An alarm once the stand-in answers was suggested, and not built.

**Test.** Expected to fail: `test_an_old_clean_end_outruns_no_stand_in.py::test_no_leader_starts_if_that_disk_goes_back_instead`.

**Cost.** None.
