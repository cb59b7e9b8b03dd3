# A manifest that both folders lack is not made again

Status: open

**Found by** a test that failed on a busy machine, where it ran for longer than the log was kept.

**How it showed.** A volume's `manifest.json` was deleted in both folders, after its log had been freed. `pluck archive` failed, though all files of pages and packs were sound.

**Likely cause,** by reading. A manifest is made from the log, and archived pages are found only through a manifest.

**Fix.** Not tried yet.

**Test.** `test_a_manifest_that_both_folders_lack_is_made_again_from_the_archived_log` in `test_archiving.py` is expected to fail.
