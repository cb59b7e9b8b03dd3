# Hosts with unlike user numbers cannot share the archive

Status: open

**Found by** a model that wrote none of the code, testing what Pluck assumes of filesystems and its host.

**How it showed.** Three storage hosts ran as three users of one group, which could write both folders. `check` passed. Once the archiver of the first volume was out, no other could write the run's next one.

**Likely cause.** `launch/own_state.cpp` adds 022 to the umask, so a run's folder gets the mode 755. An archiver judges its fitness by the top folders alone. The package takes each host's next free user number.

**Fix.** Not tried yet.

**Test.** `test_an_archiver_takes_over_from_one_with_another_user_number` in `test_archivers_can_write_what_others_began.py` is expected to fail.
