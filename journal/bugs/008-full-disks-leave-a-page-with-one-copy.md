# On full disks a page stays at one good copy

Status: open

**Found by** a model that wrote none of the code, trying the project's own caveats.

**How it showed.** With all disks full and two copies of a page damaged, the page had one good copy 50 s later. The count was true.

**Cause.** One flag, `Compared::takes_blobs`, covers packs and pages, and is false without room for packs.

**Fix.** None was tried, for lack of time. Repaired pages should have a flag of their own, and a bounded part of the log's reserve, so that refilling a whole node cannot use it up.

**Test.** `test_a_damaged_page_is_repaired_on_full_disks` in `test_copies_on_odd_disks.py`, which is expected to fail.

**Cost.** None so far.
