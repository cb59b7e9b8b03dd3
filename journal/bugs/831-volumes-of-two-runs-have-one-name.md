# Volumes of two runs have one name

Status: fixed

**Found by** a model that wrote none of the code, which used Pluck by its manual.

**How it showed.** The volumes of two runs were moved into one folder, as onto a tape. The second run's manifest and index replaced the first's, and run 1 could no longer be read.

**Cause.** Volumes are numbered anew in each run, and only the parent folder's name had the run.

**Fix.** Archive format 2: a new volume is named `volume-000003-run-000012-CLUSTER-ERA`, and its manifest has the number 2. The run comes second, so that patterns such as `volume-000003-*` still match.
Readers and writers find a volume under either name. One of format 1 is mended in place, byte for byte, and a missing copy gets the name of the other. An operator may add the run to an old name.

Pluck does not rename old volumes itself: a whole volume never changes, and a tape mover would take it a second time. Marks and files of blobs keep the number 1, since their bytes are as before.

**Test.** `tests/cluster/test_volumes_are_told_apart.py`, and `Golden.AVolume` for both formats.

**Cost.** Programs that take names apart, or insist on format 1, must change, and 2f0afab does not see new volumes. Finding a volume takes one or two more `stat` calls.
Volumes that 2f0afab wrote still share names until they are renamed, as the changelog says.
