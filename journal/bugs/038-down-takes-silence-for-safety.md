# `down` took "nobody answered" for "nothing is at risk"

Status: fixed

**Found by** a model that wrote none of the code, testing the operator's tools, and two more that followed leads.

**How it showed.** Without `--force`, `down` exited 0 and freed accepted samples when the nodes refused it (another
version, or no credentials), when there was no leader and the readout process was dead, and when all of the host's
processes were dead.

**Cause.** It asked living processes whether anything was at risk, and no answer counted as no.

**Fix.** `down` now needs proof. A readout node stores each Keep before it acknowledges it, and no trigger is `accepted`
without that. So `down` freezes the host's readout nodes, reads the stored Keeps from the files that it is about to
delete, and ends the nodes while they are frozen. It reads them once more before it frees the memory, for a node that
was just starting. A file that cannot be read counts as claimed. Files that have lost their names are found through
`/proc`. Claims alone would be too strict, because a dead node keeps them after its triggers are saved: a Keep is also
harmless if a leader has said that all triggers up to its last are saved. Hosts that share a folder leave each other's
claims alone. Both releases have the Keep at the same place in the file, so their rings can be read too.

**Test.** `tests/cluster/test_down_proof.py`.

**Cost.** Reasoned: `down` needs `pluck up` first, or `--force`, where claims are left and no leader can vouch for them.
That includes a cluster that waits for `salvage`, and one whose nodes were killed just after their last record. No
format changes.
