# Hosts with unlike user numbers cannot share the archive

Status: fixed

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** Three storage hosts ran as three users of one group, which could write both folders. `check` passed. Once the archiver of the first volume was out, no other could write the run's next one.

**Cause.** `launch/own_state.cpp` adds 022 to the umask, so a run's folder gets the mode 755. An archiver judges its fitness by the top folders alone. The package takes each host's next free user number.

**Fix.** The rule of bug 833: where a folder's group may write, it may also write what is made there. So the top folders do tell whether an archiver is fit. A folder that everybody may write does not count as shared, or anybody could empty both copies.

**Cost.** A folder that its group may write by accident now gives that group the files too.

**Test.** `test_an_archiver_takes_over_from_one_with_another_user_number` in `test_archivers_can_write_what_others_began.py`, and `FolderRights.NoUmaskLocksOutTheGroupThatSharesTheArchive`.
