# A restarted self-trigger takes back a dead finder

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** In the simulator, while a finder was dead and skipped, each restart of one self-trigger left the neighbouring modules unsearched for a while. The manual says that this costs nothing.

**Cause.** The successor had not yet seen the finder fall behind, so it asked for terms with it. Both then withheld the clusters near it.

**Fix.** A finder that the log skips stays skipped until it has delivered a slice to the one that asks.

**Test.** `SelfTrigger.ASuccessorDoesNotTakeBackADeadFinder`.

**Cost.** None.
