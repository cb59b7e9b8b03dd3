# A trigger node of this version takes the lead in a cluster of 2fe2898

Status: fixed

**Found by** a model that wrote none of the code, testing the upgrade.

**How it showed.** After an install, one trigger node was started again as the new program. Once it led, the old standbys and readers could not read the log.

**Cause.** A leader writes pages of version 3, and any standby may take over.

**Fix.** While the log has no page of its version, a standby waits 2 s longer, so an older one takes over if any can. Never leading beside older
nodes was rejected: hosts that are restarted one by one would then stop taking data.

**Test.** `test_a_newer_trigger_node_leads_last.py`, which needs `PLUCK_EARLIER_BINARY`. It passed with 2fe2898.

**Cost.** The takeover by the first new leader of a cluster that was not restarted as a whole takes 2 s longer.
