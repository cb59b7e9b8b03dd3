# A volume's manifest has a later configuration than its run

Status: open

Found by a model that wrote none of the code, and tested the archive.

**How it showed.** After `apply` in a run, later volumes' manifests have the new text, though the manual says that it is the one of the run's start. The run's logged settings are right, and so is volume 1's text.

**Cause.** `begin_manifest` reads the configuration of the volume's first page.

**A fix to try.** Read that of the run's first page. That page may be freed and on tape by then, so the run's restatement may have to carry the text.

**Test.** tests/cluster/test_open_reader_bugs.py, expected to fail.
