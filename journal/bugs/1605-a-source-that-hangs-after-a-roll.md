# A source that hangs soon after a roll raises no alarm

Status: fixed

**Found by** a model that wrote none of the code, trying release 972fa891 as a crew would.

**How it showed.** Beside a pulser, a source that hung in a run's first 30 s was never missed.

**Cause.** A roll or a pause forgot the usual rate, and the fallen one then became usual.

**Fix.** A run has the earlier rate until it has its own, once one of its polls has shown half of that. So a run that begins slowly is still taken to be meant so.

**Test.** `TrendsTest.ASourceThatHangsSoonAfterARollIsMissed`.
