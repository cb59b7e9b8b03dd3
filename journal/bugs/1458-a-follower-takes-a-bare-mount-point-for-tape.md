# A follower takes a bare mount point for volumes on tape

Status: fixed

**Found by** a model that wrote none of the code, trying to break the fix of bug 1363.

**How it shows.** A follower starts 3 s before its machine has mounted the archive. It warns of each archived run, and goes on with the later ones. With `forever` it never raises.

**Cause.** `Client::find_run` calls a run lost if no folder has a volume of it, even if none shows its mark. The follower passes such a run at once, and never looks again.

**Fix.** A follower with `forever` passes such a run only if a folder of its archive shows its mark. Otherwise it raises, and names the folder to mount. One without `forever` goes on as before, since it raises at its end.

**Cost.** A follower with `forever` must begin after any run whose disks have been unplugged for good. Waiting out its patience and then passing the run would still have taken a timeout for evidence.

**Test.** `test_a_follower_passes_no_run_while_no_folder_is_mounted`, which was expected to fail.
