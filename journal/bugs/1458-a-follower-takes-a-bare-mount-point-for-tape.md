# A follower takes a bare mount point for volumes on tape

Status: open

**Found by** a model that wrote none of the code, trying to break the fix of bug 1363.

**How it shows.** A follower starts 3 s before its machine has mounted the archive. It warns of each archived run, and goes on with the later ones. With `forever` it never raises.

**Cause.** `Client::find_run` calls a run lost if no folder has a volume of it, even if none shows its mark. The follower passes such a run at once, and never looks again.

**Not tried.** To raise instead would end every follower at a run whose disks have been unplugged for good. It would have to wait out its patience for each pair of folders first.

**Test.** `test_a_follower_passes_no_run_while_no_folder_is_mounted` is expected to fail.
