# `salvage --from` gave up sound folders of the history that it kept

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Six hosts went down in turn, and one then got a wrong folder. `salvage --from storage-0` refused three sound folders too. Emptying them, as the alarm said, cost 59 of
100 records. The same happened after a restore that missed one folder.

**Cause.** The side of a named node ended at that node's stamp, or as far as the pages of such folders reached. But each host's `down` logs more pages, so the stamps of one history differ.

**Fix.** A later stamp is no evidence of another history. The side has every folder that the node's lineage goes through. It is cut short only if those folders show a rift, which is
the evidence on which `salvage` offers the choice: two or more have gone back, and the named one has got no further. It then reaches as far as the furthest of the old folders.

Two other remedies were weighed, and not built. Advising the furthest node leaves the trap for an operator who names another. Passing over idle pages fails when the run, or the
archive, goes on after the first host is down.

**Test.** `test_salvage_keeps_all_folders_of_its_history.py`, and the scenario `ASalvageFromRestoredFoldersGivesUpOnlyTheLaterOne` for the rift.

**Cost.** A single old folder can no longer be chosen against later ones of the same era. It counts as a damaged disk, as it does at any start.
