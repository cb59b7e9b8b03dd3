# A manifest that both folders lack is not made again

Status: fixed

**Found by** a test that failed on a busy machine, where it ran for longer than the log was kept.

**How it showed.** A volume's `manifest.json` was deleted in both folders, after its log had been freed. `pluck archive` failed, though all files of pages and packs were sound.

**Cause.** A manifest is made from the log, and archived pages are found only through a manifest.

**Tried, and undone.** Commit 6b451a4a read the volume's pages through a stand-in manifest, and took the volume's extent from its last page. That mended ordinary volumes, but a model that tried to break it found two faults.
A run that release 2f0afab had written as one volume, though the log had cut it, got a wrong manifest with a quarter or a third of its records, and the command exited with 0. And each attempt replaced the sound index in both folders, so that a true manifest which came back no longer verified.

**Fix.** The second attempt writes the manifest and nothing else, and has the index as its witness. It walks the volume's own pages, and may fetch no blob. The records that it finds must be exactly those of the index, and the files must have every page and pack that they need.
The index also tells a run that 2f0afab wrote whole from the log's first volume of it, and gives the run's end. Volumes of dumps are made again too. If a volume is refused, the command says why and fails.

**What remains.** It replaces no damaged manifest, which an operator must move away first. It refuses a supplement, a volume that was written with a loss, and one whose two indexes differ, since an index has no checksum of its own. If the configuration's page went with another run, and no other volume of the run has a manifest, `configuration` is null.

**Tests.** `test_a_lost_manifest_is_made_again.py` compares each new manifest with the lost one. It takes the place of the test that was expected to fail.
