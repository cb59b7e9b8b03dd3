# Records that a restore gave up come back after 16 more starts

Status: fixed

Found by a model that wrote none of the code, testing the archive.

**How it showed.** A backup from the middle of a run was restored, and the run read as the backup had it. After 17 more starts, `list` also gave the records that had been given up, and `verify` failed.

**Cause.** That of [820](820-a-move-copies-another-historys-run.md), in readers. Volumes of both histories passed as the run's own. A reader without a cluster made the same guess for a run that spans over 16 eras.

**Fix.** Readers of a cluster go by the leader's whole lineage, also while the log's end is unknown. A reader without a cluster follows the run's own pages back, 15 eras at a time.

**Tests.** That of 820, and `ArchiveTest.HistoriesAreToldApartHoweverManyErasARunSpans` and `VolumesThatNoPageConnectsAreNotTakenForOneHistory`. A mutation puts the guess back.

**Cost.** Without a cluster, a run whose missing volumes span 16 cold starts or more shows as two origins, since nothing proves that the parts belong together. `--origin` reads each.
