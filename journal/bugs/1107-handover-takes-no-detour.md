# `handover` takes no detour through a standby

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** On a machine that was cut off from only the leader, it failed after 5 s with "no leader answers". Other commands worked there.

**Cause.** `HandoverRequest` asked the trigger nodes only directly.

**Fix.** Once a trigger node has been silent for 0.7 s, it also asks through the others' relays, on a second connection. The answer now names the node that gave it, since a standby answers for itself until its relay is joined.

**Cost.** Reasoned: such a hand-over takes about 0.8 s longer.

**Test.** `test_handover_works_on_a_machine_that_is_cut_off_from_the_leader` in `test_one_fault_stops_no_work.py` moves the lead away from the node that is cut off, and back to it.
