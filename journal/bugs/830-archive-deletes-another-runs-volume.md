# `pluck archive` deletes another run's volume

Status: fixed

**Found by** a model that wrote none of the code, which tested the guards of the operator's commands.

**How it showed.** The last copy of a volume of run 2 came back from tape into the folder of run 1, whose volume had [the same name](831-volumes-of-two-runs-have-one-name.md).
`verify` called run 1 damaged. The manual's remedy, `pluck archive --run 1 A B`, replaced the manifest and the index, and deleted run 2's packs and pages as leftovers.

**Cause.** For a reader, another volume's manifest means that the wanted one is lost. The writer used the same function, and took every loss for damage that it may mend.

**Fix.** The writer reads a manifest for what it is. If that names another cluster, run, volume, era or supplement, it fails before it touches either copy, and says where the volume belongs.
A manifest that is damaged or unreadable does not say whose it is. It is not replaced by the other folder's if there are files of blobs beside it and the other manifest lists none of them. Their names are random.

**Test.** `test_a_volume_that_is_put_back_as_another_is_left_as_it_is` in `tests/cluster/test_volumes_are_told_apart.py`, with a sound, an unreadable and a damaged manifest.

**Cost.** Two copies that were written apart share no file names. If the manifest of one is damaged, the operator must now move that copy away before it is written again.
A folder with no manifest at all still counts as an unfinished attempt at the volume whose name it has, since 2f0afab left such folders.
