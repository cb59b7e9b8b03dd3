# `release --accept-losses` deleted records that no export had

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With exports of an abandoned history and a lost pack in the run, the release succeeded, and deleted about 100
whole records that neither copy had.

**Cause.** One new loss in a file's range excused any failed comparison of that file.

**Fix.** The comparison leaves open only what is lost: those records, and the lost samples with the attributes that list them.
Every other record and sample must be in the file. Checking only the history that the export was read in would have been shorter,
but would still have deleted data that was never compared.

**Test.** `tests/cluster/test_release_after_loss.py`. `test_holes.py` has the exports from before a loss, which still release.

**Cost.** None.
