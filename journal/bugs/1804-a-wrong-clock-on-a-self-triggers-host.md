# A wrong clock on a self-trigger's host loses a burst without a word

Status: fixed

**Found by** a model that wrote none of the code, testing the self-trigger.

**How it showed.** In the simulator, with both self-triggers' hosts 10 minutes ahead, bursts were logged and never dumped. With both 10 minutes behind, nothing was searched. The manual says that a wrong clock on such a host costs nothing.

**Cause.** The host's clock said whether a burst's samples were gone, and whether a slice lay too far ahead.

**Fix.** A self-trigger takes the time from the leader's answers, and follows the steady clock between them. A slice is too far ahead only if both clocks say so.

**Test.** `SelfTrigger.NeedsNoRightClockOnItsHosts`.

**Cost.** None. The metric of the decisions' delay still goes by the host's clock.
