# `handover` takes no detour through a standby

Status: open

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** On a machine that was cut off from only the leader, it failed after 5 s with "no leader answers". Other commands worked there.

**Cause.** `HandoverRequest` asks the trigger nodes directly, and has no `Session`.

**Fix.** Not tried yet.

**Test.** `test_handover_works_on_a_machine_that_is_cut_off_from_the_leader` in `test_one_fault_stops_no_work.py` is expected to fail.
