# `down --keep-run` lost samples if the leader changed meanwhile

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** With the leader killed, or its host going down at the same time, the next leader accepted triggers on
the leaving host. `down` exited 0, and 10 to 29 records lacked all their samples.

**Cause.** A departure lives in one leader's memory, and `down` did not look again before it ended the nodes.

**Fix.** `down` freezes the readout nodes and reads their stored claims last, as in
[38](038-down-takes-silence-for-safety.md). If there are any, it thaws the nodes and departs again from the new leader.
A departure in the log was rejected: a `down` that is killed would leave the modules closed.

**Test.** `test_down_that_keeps_the_run_loses_nothing_if_the_leader_changes_while_it_finishes` in
`tests/cluster/test_down_proof.py`.

**Cost.** Reasoned: after such a takeover the readout nodes are frozen for about 10 ms, at most 0.25 s, and `down` waits
for the new triggers.
