# A manifest that both folders lack is not made again

Status: open

**Found by** a test that failed on a busy machine, where it ran for longer than the log was kept.

**How it showed.** A volume's `manifest.json` was deleted in both folders, after its log had been freed. `pluck archive` failed, though all files of pages and packs were sound.

**Cause.** A manifest is made from the log, and archived pages are found only through a manifest.

**Fixed for ordinary volumes.** The command lists the volume's sound files in a stand-in that it never writes, and reads the pages through that. The last page tells the volume's extent.
A first version also replaced damaged manifests, which `test_a_mending_that_fails_deletes_nothing` refused. It writes a manifest only if no page, record or pack is missing, since a copy on tape may have what these folders lack. In the tests, the new manifests equal the old ones but for their lists of files.

**Still open: a volume of dumps, of a released run, or with a loss.** A dump's pages may all be of a later run, so its extent needs another rule. For the others, nothing tells an old loss from a new one. Not tried.

**Cost.** The command reads the run's manifests once more.

**Test.** `test_a_manifest_that_both_folders_lack_is_made_again_from_the_archived_log` and the test after it, in `test_archiving.py`. `test_so_is_that_of_a_dump` is expected to fail.
