# New decisions end in `unknown` after a dump of an excluded module

Status: open

**Found by** a model that wrote none of the code, recording clients' requests under faults.

**How it showed.** A dump of 200 s of an excluded module was saved at once. Its volume was archived and moved to tape, and a restarted trigger node took the lead. All 50 new decisions ended in `unknown`, with no dead time.

**Likely cause.** `Follower::scan` doubts the whole windows of freed pages, and this one lies in the future. So each new decision is sought in a page that cannot be read. Other dumps pin their page until they are written.

**Fix.** Not tried yet.

**Test.** `test_a_new_leader_takes_decisions_within_the_window_of_a_dump_that_is_on_tape` in `test_an_archive_costs_no_triggers.py` is expected to fail.
