# A manifest that both folders lack is not made again

Status: open

**Found by** a test that failed on a busy machine, where it ran for longer than the log was kept.

**How it showed.** A volume's `manifest.json` was deleted in both folders, after its log had been freed. `pluck archive` failed, though all files of pages and packs were sound.

**Cause.** A manifest is made from the log, and archived pages are found only through a manifest.

**Tried, and undone.** Commit 6b451a4a read the volume's pages through a stand-in manifest, and took the volume's extent from its last page. That mended ordinary volumes, but a model that tried to break it found two faults.
A run that release 2f0afab had written as one volume, though the log had cut it, got a wrong manifest with a quarter or a third of its records, and the command exited with 0. And each attempt replaced the sound index in both folders, so that a true manifest which came back no longer verified.
A refusal that harms no file is better than either. A further attempt must take the extent from the volume's files, and leave the index alone.

**Test.** `test_a_manifest_that_both_folders_lack_is_made_again_from_the_archived_log` in `test_archiving.py` is expected to fail.
