# A supplement that is away is not missed, or is replaced

Status: fixed

**Found by** a model that wrote none of the code, trying the archive beside lost packs that return.

**How it showed.** With a supplement gone from one folder, `verify` passed. With it gone from both, as to tape, `pluck archive` wrote another of the same name that called its packs lost, and the real one was then never copied to the second folder.

**Cause.** Nothing lists a volume's supplements, and the command filled the next one from a cluster that had freed the packs.

**Fix.** A freed run gains no supplement, and the log is not pointed at folders that lack some of it without `--accept-losses`. A supplement that only one folder has is named as missing from the other.

**Test.** `test_archiving.py::test_a_supplement_that_is_moved_away_is_missed_and_not_replaced`.

**Cost.** A page that returns after an accepted loss is not archived.
