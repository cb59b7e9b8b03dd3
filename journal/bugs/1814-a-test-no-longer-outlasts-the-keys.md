# A test of searches no longer outlasts the keys

Status: fixed

**Found by** a model that wrote none of the code, running the mutations near a change.

**How it showed.** The mutation "keys are forgotten during a search" survived. The product was right.

**Cause.** Its scenario stalled a search for 3 s, and entries now [last for all of their retention](../hard-traffic.md#retries), which is 4 s there.

**Fix.** The stall is 2 s longer than the retention.

**Test.** `Scenario.AKeyIsKeptForAsLongAsASearchForItsRetryWaitsForAPage`.
