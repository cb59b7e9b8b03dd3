# A readout node that no builder reached made modules of healthy hosts `busy`

Status: fixed

**Found by** a model that wrote none of the code, following up earlier testers' leads.

**How it showed.** One readout node was cut from the builders only. Some triggers named one of its modules and one of a healthy host. Once their windows added up to `hold_s`, triggers on the healthy module alone were refused: 154 of 250. Frozen links did the same with a long `link_wait_s`.

**Cause.** An interim record ends a waiting trigger's claims on the other hosts, but it was made only for nodes that were silent to the leader.

**Fix.** It is now also made for nodes that no builder has reached for 3 s, and for those with a link that has stalled for 3 s and is still waited for. The triggers go on counting against those nodes' own holds.

**Test.** `test_triggers_that_wait_for_a_node_that_answers_leave_other_hosts_their_holds` in `tests/cluster/test_partial_cuts.py`.

**Cost.** Reasoned, not measured: one more log entry for each trigger that waits so. A hold that fills within those first 3 s is still `busy` until they are over.
