# A deposed leader of an earlier era makes the readout nodes drop a dump's held samples

Status: fixed

**Found by** a model that wrote none of the code, which tested the clients' record against the promises.

**How it showed.** The leader was frozen, and etcd began anew. It woke up while storage was stalled, and the new leader's dump lost what the hold areas had.

**Cause.** Orders of another era were always obeyed, since a restore may begin the epochs again.

**Fix.** Orders of a lower epoch than the Keep in force are ignored. Keeps already settle, through etcd, whether a lower epoch is a restored history's.

**Test.** `Dumps.KeepTheirHoldWhenALeaderOfAnEarlierEraWakesUp`.

**Cost.** None.
