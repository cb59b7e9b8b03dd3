# `list` misses lost samples in a dump of over 4 GiB

Status: open

**Found by** a model that wrote none of the code, trying to break the fix of [950](950-list-calls-lost-records-complete.md).

**How it shows.** Two disks lost the files of a dump of 4.5 GB. The alarm `data_lost` stood, and `verify` named the dump. `list`, `explain` and `get` without `--json` named no loss, and exited with 0. At 3.9 GB all three tell.

**Cause.** They find lost packs by reading each pack's index, and skip that above `quick_survey_bytes`.

**Not tried.** Without the limit they would read about 250,000 indexes for each terabyte, and `list` would do so for every dump while any loss stands. A cure needs the monitor's audit to name dumps, as for [1381](1381-some-answers-miss-a-later-loss.md).

**Test.** `DumpTest.AListTellsOfLostSamplesInADumpOfAnySize` is expected to fail.
