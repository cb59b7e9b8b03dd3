# A volume without samples hides those in its supplement

Status: fixed

**Found by** a model that wrote none of the code, trying the archive beside restores.

**How it showed.** A run was released and its log archived. A backup was restored and the run archived again, which put its packs into a supplement and freed them. Read with `--archive`, the run was still called released.

**Cause.** Readers took the run's description from the volume's own manifest, and only the counts from its last supplement.

**Fix.** The last supplement describes the volume in all things.

**Test.** `test_archiving.py::test_samples_that_a_restore_brings_back_to_a_released_run_are_read_from_each_folder`.

**Cost.** None.
