# A volume's manifest has a later configuration than its run

Status: fixed

Found by a model that wrote none of the code, and tested the archive.

**How it showed.** After `apply` in a run, later volumes' manifests have the new text, though the manual says that it is the one of the run's start. The run's logged settings are right, and so is volume 1's text.

**Cause.** `begin_manifest` reads the configuration of the volume's first page.

**Fix.** A configuration that is logged during a run carries the text that the run began with. So takeovers and the freeing of pages keep it with no more ado.
Reading the run's first page would fail once that is on tape, and the run's restatement is in every page while a dump is open.

**Test.** `test_each_volume_has_the_configuration_of_its_runs_start`.

**Cost.** Version 5 of that entry is twice as long for the rest of such a run.
