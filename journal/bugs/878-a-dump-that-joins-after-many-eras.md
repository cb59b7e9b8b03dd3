# A dump that joins a volume after 16 eras hides what was written

Status: fixed

**Found by** the simulator, in seed 384, once it looked on the disks for the samples of a dump's gaps.

**How it showed.** etcd was replaced 16 times within a run, while a dump was open. Another dump then joined its volume. The first was saved with 0.7 s as `overwritten` that were on the disks.

**Cause.** A share and its blobs are named by the volume and the run's identity. Each dump asked the lineage for that identity, which answers 0 for a run that is older than the eras that a page lists.
The orders took the last dump's, so the writers dropped their shares and began new ones, under a name that had no manifests.

The first guess was that deposed leaders' orders dropped the share, and that it was recalled wrongly. A trace showed one order that both dropped and added a share of the same volume.

**Fix.** A dump that joins a volume takes the identity that the volume has.

**Test.** `Dumps.KeepWhatIsWrittenWhenOneJoinsAfterMoreErasThanAPageLists`.

**Cost.** None.
