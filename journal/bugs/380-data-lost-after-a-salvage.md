# `data_lost` shows for a moment after `salvage --from`

Status: fixed

**Found by** a model that wrote none of the code, trying restores.

**How it showed.** After `salvage --from`, the monitor showed `data_lost` for runs that had been given up. It was gone after 5 s.

**Cause.** While the end of the log is unknown, readers get the newest page that is left. The monitor audited that page's history, of which the restored folders had nothing.
Its findings stood until the next whole audit, up to 10 s later, whichever history the operator had chosen meanwhile.

**Fix.** Only a head that a leader has named is audited. Findings keep that head's position, and count only while the leader's history includes it and the end of the log is known.
A change of history starts an audit.

**Test.** `test_a_history_that_is_given_up_is_not_called_lost`.
