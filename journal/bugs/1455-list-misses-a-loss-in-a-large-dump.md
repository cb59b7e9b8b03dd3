# `list` misses lost samples in a dump of over 4 GiB

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of [950](950-list-calls-lost-records-complete.md).

**How it shows.** Two disks lost the files of a dump of 4.5 GB. The alarm `data_lost` stood, and `verify` named the dump. `list`, `explain` and `get` without `--json` named no loss, and exited with 0. At 3.9 GB all three tell.

**Cause.** They find lost packs by reading each pack's index, and skip that above `quick_survey_bytes`.

**Fix.** The audit names the dumps that need a lost blob, and a dump that is named is surveyed whatever its size. Others keep the limit, since a terabyte has about 250,000 indexes. See [the design](../later-losses.md).

**Tests.** `DumpTest.AListTellsOfLostSamplesInADumpOfAnySize`, which was expected to fail and now gets the dump as a suspect, and `DumpTest.TheAuditNamesOnlyTheDumpsThatNeedALostBlob`. No test has a real dump of that size.
