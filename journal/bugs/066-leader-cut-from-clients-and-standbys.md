# A leader that was cut from the clients and both standbys was never replaced

Status: fixed

**Found by** a model that wrote none of the code, testing the known issues.

**How it showed.** In a cut of 20 s none of 100 decisions was answered, and 88 were then `too_late`. There was no alarm, and the time counted as live.

**Cause.** A standby judged the leader by its writes to etcd alone. It relayed clients that could not reach the leader, but drew no conclusion when it could not reach the leader either.

**Fix.** A standby that reaches storage and a builder takes over when, for 0.6 s, a client keeps asking to be relayed, the leader does not answer the standby, and the log gains no trigger (`Challenge`). The last condition keeps one stranded client from deposing a leader that serves others. A node that has just been deposed does not take over for this reason for 10 s, so idle clients on both sides of a cut do not cause takeovers without a pause.

**Test.** `tests/cluster/test_partial_cuts.py` has the cut, and a stranded client beside a leader that serves others.

**Cost.** Reasoned, not measured. Only one side of a cut can be served, so a client still waits if the leader is taking other clients' triggers. The time until the takeover counts as live, since the old leader was ready for triggers. An idle cluster may change its leader every 10 s while such a cut lasts.
