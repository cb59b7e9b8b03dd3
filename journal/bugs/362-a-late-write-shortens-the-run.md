# A leader's write that reaches etcd late shortens the run

Status: fixed

**Found by** a model that wrote none of the code, checking recorded requests against the promises.

**How it showed.** With network cuts alone, a run of 29.170 s was given as 28.635 s. With storage down, and an etcd member and the leader frozen, 13 of 18 rolls left 2.1 s in no run. Release 2fe2898 shows it too.

**Cause.** A new leader took its predecessor's last reading to be at most 1 s old when it appeared in etcd. A write that has timed out can be applied much later.

**Fix.** That bound no longer holds against an uptime and the detector time that agree. It still does if no host's uptime is known, or if the two disagree. The finder's six rolls then met.

**Test.** `RunClock.AReadingThatReachedEtcdLateShortensNoRun`.

**Cost.** None is known.
