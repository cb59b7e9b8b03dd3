# A waiting trigger's hold is given out twice

Status: open

**Found by** a model that wrote none of the code, testing the fix of [910](910-a-silent-readout-node-is-given-up.md).

**How it showed.** A waiting trigger filled the hold of a host that was cut off. A second long one was taken. The host returned during its window, while the builders stalled for longer than the buffer. The second got `accepted` and `saved` together, with its samples `overwritten`.

**Cause.** `Needs::set_parked` frees a waiter's hold, so that a dead host does not make its modules `busy`. A node that returns keeps the old claims first, and a trigger that has a number cannot be refused, as in [112](112-numbered-but-not-accepted.md). No fix has been tried.

**Test.** `AbsentReadouts.HaveNoHoldForATriggerThatWasTakenJustBeforeTheyReturnToAStall` expects the failure.
