# `release --accept-losses` deletes a record that came back while it checked, if it lies in no file's range

Status: fixed

**Found by** a model that wrote none of the code, trying the fixes of the operator's tools.

**How it showed.** As in bug 218, but the lost page had the run's first or last record. It came back during the check, and
the run verified whole. The release then succeeded, and deleted a record that neither export has. A record in the middle of a
file is noticed. The entry of bug 218 admits this for records between two files, but the known issues do not. It holds for
the whole length of the check.

**Cause.** `check_still_lost` (`export/release.cpp:261`) compares only the files that list losses. Records outside the files'
ranges are looked at only before the check (`check_covers_run`, `:126`).

**Fix.** The second fix of bug 218, which looks at those numbers again.

**Test.** The case "last record" in `test_release_keeps_samples_that_return_during_its_check.py`.

**Cost.** None.
